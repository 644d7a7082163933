# A live SRT caller that waited for a backlog lost frames

Found by a model that tested [the wait for a closed session's backlog](bug-reconnect-loses-paced-session.md), which caused it. After a 60 s file without `-re`, 1,236 of 1,800 pictures of a 20 Mbit/s caller were saved. No release has it.

## Cause

The wait could last 2 minutes. A live SRT sender cannot be paused, and libsrt's receive buffer of 60,000 packets holds 32 s at that rate.

## Fix

When that buffer is half full before `READY`, the gateway sends a `KEEPALIVE` with a body, and the node stops waiting. The body distinguishes it from the announcement of an end, since it can cross `READY`.

## Tests

`ingest/waiting_srt_caller_loses_frames` failed before. `ClosedSessionTest.SuccessorStopsWaitingBeforeItsBufferOverflows` and `BufferReportAfterReadyAnnouncesNoEnd` test the node's part.

## What stays open

The closed session's unacknowledged rest is then dropped, as in release 0.3.0: after 16 s of waiting at 20 Mbit/s, or 53 s at 6 Mbit/s. `ingest/srt_caller_drops_long_backlog` shows it.
Keeping both needs a buffer of 2 minutes per caller, which is 1.5 GB at 100 Mbit/s, or a spool file. Neither was built. A fixed timeout would have to suit the highest bitrate, and so be about 3 s.

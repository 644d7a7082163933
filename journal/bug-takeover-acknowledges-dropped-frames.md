# A takeover acknowledged frames that were dropped

## Symptom

Found by a model that tested ingest. A native publisher with a role waited 8 s behind a backup, took over, and got `ACK 360`. Frames 0 to 239 were in
no segment.

## Cause

`ACK` is cumulative. `BufferedSession::advance_writer` acknowledged the index after the last committed frame, which covers everything that the
takeover skipped.

## Fix

A takeover that does not begin at the first unacknowledged frame sets `follows_skipped_frames`, and that connection is never acknowledged again.
`TakeoverPolicy` also no longer starts at a keyframe that is already acknowledged, which would have saved it twice (from reading).

## Tests

`BufferedSessionTest.TakeoverAfterSkippedFramesAcknowledgesNothing` failed before. `BackupThatSkipsNoFrameIsAcknowledged` is its control.

## Cost and alternatives

A client on air after a takeover gets no progress reports. That holds for a backup of the same bitstream too: equal digests prove one GOP, not that
the main publisher delivered every earlier frame. A new message that names the skipped range was rejected, because existing clients treat an unknown
type as an error, and RTMP could not carry it.

# RTMP acknowledged pictures that a takeover had dropped

## Symptom

Found by a model that followed up earlier testers' leads. After a takeover, 506,200 of 509,000 bytes were acknowledged, and 180 of their pictures were
in no segment.

## Cause

The RTMP translator turns the session's cumulative `ACK` into a byte count, and [that `ACK` was wrong](bug-takeover-acknowledges-dropped-frames.md).

## Fix

The session sends no `ACK` after skipped frames, so the translator acknowledges no further byte.

## Tests

`BufferedSessionTest.TakeoverAfterSkippedFramesAcknowledgesNothing`, and the script `leads/rtmp_acknowledges_dropped_frames`.

## Cost and alternatives

A sender that stops at a full acknowledgement window cannot be a backup. It could not before either, since a waiting publisher was never acknowledged.
ffmpeg does not wait.

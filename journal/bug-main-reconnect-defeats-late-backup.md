# A reconnecting main publisher discarded a late backup's frames

## Symptom

Found by a model that tested the fixes of ingest with real video. The main publisher reconnected after 2.7 s, while the backup was 5 s late. Frames
219 to 299 were lost.

## Cause

[The handover](bug-late-backup-loses-frames.md) left the session open, but no backup was on air yet, so the new connection began its own session.

## Fix

If the log's publisher is gone or silent, and a waiting one expects to continue the bitstream, a new publisher waits. A waiting publisher of another
bitstream now defers to it too.

## Tests

`BackupPublisherTest.ReconnectedMainWaitsForALateBackup` failed before. `ReconnectedMainTakesOverIfTheLateBackupIsLost` is its control.

## Cost and alternatives

The channel keeps the backup's delay, although the main publisher is back.

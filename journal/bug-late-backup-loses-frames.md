# A late backup lost frames when the main publisher disconnected

## Symptom

Found by a model that tested ingest. With a backup of the same bitstream 2 s late, 429 of 480 pictures were saved, with a discontinuity.

## Cause

The main publisher's node kept the session open for 1 s. A closed session cannot be continued within a GOP.

## Fix

A waiting publisher tells the replicas whether it expects to continue the bitstream, and the session then stays open for up to 10 s. After 2.5 s the
main publisher's node completes the segment in progress, so that its acknowledged frames are still listed in time (P7).

The mirror image had the same 1 s limit: an early backup that had ended discarded the frames that the main publisher had not reached. It now keeps
them until the log has them.

## Tests

`BackupPublisherTest.LateBackupContinuesAMainThatHasEnded` and `BufferedSessionTest.EarlyBackupThatHasEndedSavesWhatALostMainMissed` failed before.

## Cost and alternatives

The live edge pauses for the backup's delay. The early end of the segment was [removed later](bug-late-backup-unlists-source.md). The echo of the main publisher's `END`, and a drain of its node, wait as long.

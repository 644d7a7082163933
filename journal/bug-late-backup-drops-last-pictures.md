# With a late backup, transcoded renditions omitted a session's last pictures

Found by a model that tested the running system: `source` ended with frames `216 220`, and the others with `216`. Release 0.3.0 did not have it.

- **Trigger:** both publishers stop between a P-frame and its B-frames, and the backup is late.
- **Cause:** the handover ended the segment while transcoders held pictures for those B-frames. The session's end then had no segment to flush them into.
- **Fix and cost:** [the handover ends no segment](bug-late-backup-unlists-source.md).
- **Test:** `BufferedSessionTest.LastSegmentEndsWithTheSessionIfALateBackupAddsNoFrame` failed before.

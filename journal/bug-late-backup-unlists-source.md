# The switch to a late backup split a GOP, and removed source from joins

Found by a model that tested the fixes of ingest with real video. With a late backup, a segment had no keyframe, and joins omitted `source` for 12 s.

## Cause

[The handover](bug-late-backup-loses-frames.md) ended the segment in progress, so that its frames were listed within 4 s of `END`.

## Fix

The segment stays open until the backup completes it, or no longer expects to. The same already happened after the loss of the main publisher's node.

## Tests

`BackupPublisherTest.LateBackupContinuesAMainThatHasEnded` required the split. It now requires a whole GOP within 1.8 s of the backup's arrival, and failed before.

## Cost and failed attempts

The main publisher's last partial GOP is listed later by the backup's delay, at most 9 s, which is an exception to P7. For a backup over 6 s late, no design keeps
P7, P20 and P25 together: the GOP's first half is due before its second exists, and the second must then lack a keyframe or be dropped. The safety promise was kept.
An earlier fix only moved the split from 1 s to 2.5 s.

# The switch to a late backup split a GOP, and removed source from joins

Found by a model that tested the fixes of ingest with real video. With a late backup, a segment had no keyframe, and joins omitted `source` for 12 s.

## Cause

[The handover](bug-late-backup-loses-frames.md) ended the segment in progress, so that its frames were listed within 4 s of `END`.

## Fix

The segment stays open until the backup completes it, or no longer expects to. The same already happened after the loss of the main publisher's node.

## Tests

`BackupPublisherTest.LateBackupContinuesAMainThatHasEnded` required the split. It now requires a whole GOP within 1.8 s of the backup's arrival, and failed before.

## Cost and failed attempts

The main publisher's last partial segment is listed later by the backup's delay, at most 9 s, which is an exception to P7. An earlier fix only moved the split from 1 s to 2.5 s.

The exception first covered a complete last segment too. That one now ends at once, unless its audio is shorter than its video (`BackupPublisherTest.CompleteLastGopDoesNotWaitForALateBackup`, which failed before).

## Why the rest of the exception is necessary

Let the main publisher end inside a GOP at time 0, with a backup over 4 s late. At 4 s the backup has not reached that frame, so no node knows whether it will add any: the run in which it adds none needs the
same decision as the run in which it does. If the partial segment is listed by then, it can never grow. The backup's rest of that GOP must then start a segment without a keyframe, which unlists `source` (P20),
be dropped (P25), or be repeated from its keyframe (P7's "once"). Release 0.3.0 dropped it. A segment whose audio is short has the same choice between final silence and the backup's packets.

So the earlier form of `LateBackupContinuesAMainThatHasEnded`, a segment within 3 s of `END` for a backup 9 s late, requires the split, and cannot be restored.

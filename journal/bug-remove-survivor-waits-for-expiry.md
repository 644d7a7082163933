# `node remove` of a recovery's survivor timed out

Known from [an earlier fix](bug-remove-drops-recovered-segments.md), and reproduced by the model that fixed it. The removal waited 11 minutes for the archive's expiry, longer than the command's default timeout, although the new replicas had copied every segment.

## Cause

No report told the controllers that the copies were complete. `backfilled` is also true if a disk has no space for them.

## Fix

A replica reports the holders whose data it has copied in full. Once all three name a leaving holder, the channel's owner takes it out of the archive, and enters the three instead, so that their own removal needs the same proof.

## Test

`operator/remove-survivor-waits-for-expiry` failed before, and passes. `ArchiveTest.SurvivorIsRemovedOnceEveryReplicaHasCopiedIt` and `RecoveryArchiveTest.ReplicaReportsOnlyTheHoldersThatItHasCopied` cover the two sides.

## Cost

A few node ids in a recovered channel's reports. The removal still waits for the expiry if a replica has no space, or if the survivor has been silent since before a replica's process started.

# With two dead disks, `channel recover` said that the channel had a quorum

Found by a model that tested storage (`storage/recover-refused-with-dead-disks`).

## How it showed

Two replicas' disks failed with EIO while their nodes kept running. The channel stalled, `channel recover` answered `channel_has_quorum`, and `vmesh_channels_without_quorum` was 0.

## Cause

A replica reported `active` and `intact` from its state in memory, whatever had happened to its disk.

## Fix

A node clears both flags in its reports once its write-ahead log has been failed for 10 s, which is ten attempts at a recovery. Every reader of the flags then sees the loss.
A disk that is only full keeps them, since its data is intact, and a recovery would discard frames.

## Test

`HandoverTest.ReplicaWhoseDiskStaysFailedIsReportedAsLost`, which fails with the fix removed.

## Cost

An operator can now recover a channel whose two disks would have worked again later, as was already possible with two nodes that are down.

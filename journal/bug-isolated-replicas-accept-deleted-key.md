# Two isolated replicas accepted a deleted channel's key

Known from the fix of the [same bug in a rotation](bug-isolated-replicas-accept-rotated-key.md), and reproduced by the model that fixed it. `channel delete` succeeded, and two replicas that reached only each other then acknowledged 60 frames.
It was also the cause of a [revived channel](bug-rebuilt-etcd-revives-deleted-channel.md) after etcd and every controller had lost their disks.

## Cause

Any two cabinets confirmed a deletion, and any two replicas grant a lease.

## Fix

A deletion is confirmed only once a quorum of the channel's last membership has synced the tombstone. Every later quorum then has a member that refuses, whatever etcd holds.

This had been rejected, because a channel whose replicas are lost could not be deleted. That was wrong: the deletion takes effect without them, and only the confirmation fails.
The replicas cannot be the ones to stop, since they must continue without the controllers.

## Test

`StoreOrderTest.DoesNotConfirmDeletionWhileTwoReplicasAreIsolated` and `ingest/isolated_replicas_accept_deleted_key` failed before, and pass.

Three scripts delete a channel without two replicas, and now accept the error. `operator/rebuilt-etcd-revives-deleted-channel` and `operator/stale-nodes-verify-empty-etcd` still require that the deletion survives.
`operator/erased-controllers-revive-deleted-channel` requires that a deletion which is lost was not confirmed, and the new `operator/erased-controllers-revive-confirmed-deletion` that a confirmed one survives.

## Cost

Without two replicas the command fails after 19 s, and a repetition answers `unknown_channel`.

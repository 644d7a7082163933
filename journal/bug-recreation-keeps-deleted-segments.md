# A replica that missed a deletion and a re-creation kept the deleted segments

Found by a model that tested delivery (`delivery/recreation-keeps-deleted-segments`). [Deleting only on proof](bug-excluded-replica-deletes-last-copy.md) had introduced it.

## How it showed

A replica was down during `channel delete` and `channel create` of one name. All of the deleted channel's files were still there 40 s after its return.

## Cause

The new record replaces the tombstone, which was the only accepted proof of a deletion. The data would have stayed for the retention period.

## Fix

A later generation of the name is also a proof, if its identity stamp is later than the stored configuration and in the same era of etcd. Within one era, an id leaves its name only
by a deletion or a recovery, and a recovery's archive keeps the id known until it expires. A higher generation alone would not do, since a restored store can issue one without knowing the old id.

## Test

`HandoverTest.MissedDeletionIsProvenOnlyByACreationInTheSameStoreEra`, which failed before the fix.

## Limit

If etcd was also restored while the node was down, the data stays for the retention period, which each restart of the node begins again.

# A rebuilt etcd revived a deleted channel while its witnesses were off

A model found it by reading, and another reproduced it. A channel was deleted while its replicas were off. etcd was emptied, and only the nodes that had missed the deletion started. The channel's key published again.

## Cause

Only etcd and the nodes kept the tombstone.

## Fix

Each controller keeps every tombstone that it reads in the file `tombstones`. If a verified store has that channel again, the controller merges the tombstone with its original stamps, so a later re-creation still wins.
It needs the channel's id, or its first id, so another cluster's tombstone deletes nothing.

An earlier proof that no fix exists assumed that controllers store nothing. The runbook's rebuild of etcd keeps their disks.

## Test

`operator/rebuilt-etcd-revives-deleted-channel` failed before, and passes. `ControllersRestoreDeletionsThatEveryRunningNodeMissed` covers a re-created name.

## Cost

Each controller rewrites the file after a deletion, on another thread. The command does not wait for that.

## If the controllers lose their disks too

Every running process then has the disk and the messages of a run in which nothing was deleted, and the replicas must publish. So such a deletion is [no longer confirmed](bug-isolated-replicas-accept-deleted-key.md).
`operator/erased-controllers-revive-deleted-channel` failed before that, and passes.

Verifying etcd only if the silent nodes are in one cabinet was rejected: the replicas publish anyway, and two dead nodes would stop all repair after a restart of the controllers.

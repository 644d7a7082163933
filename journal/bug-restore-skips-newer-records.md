# A restore kept records that were older than the backup's

Found by a model that tested the operator's tools. Only a node that had missed a rotation and a deletion kept its disk. `cluster restore` reported "as new or newer", and the replaced key worked.

## Cause

`Restoration` skipped every name that etcd had, and etcd had imported the stale directory.

## Fix

A restore merges by [stamps](bug-stale-nodes-verify-empty-etcd.md), including a node's lifecycle. It changes only a channel with the same `first_id`, which every generation of a name inherits, and only a node with the same address.

The first fix accepted any id of a later generation. A model that tested it restored another cluster's backup, and so replaced a healthy channel.

## Test

`RestoreReplacesOlderRecords` failed before the fix. `BackupOfAnotherClusterReplacesNoChannel` passed before it, and guards the new merge. The reproduction passes.

## Cost

One more field. A rebuilt cluster gets the backup's drains and removals for the nodes whose id and address it reuses. A re-creation under release 0.3.0 left no `first_id`, so its backup does not replace the earlier channel.

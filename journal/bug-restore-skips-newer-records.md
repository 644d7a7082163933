# A restore kept records that were older than the backup's

Found by a model that tested the operator's tools. Only a node that had missed a rotation and a deletion kept its disk. `cluster restore` reported "as new or newer", and the replaced key worked.

## Cause

`Restoration` skipped every name that etcd had, and etcd had imported the stale directory.

## Fix

A restore merges by [stamps](bug-stale-nodes-verify-empty-etcd.md), including a node's lifecycle. It replaces a channel's id only with one of a later generation, so that another cluster's backup, whose stamps may be later, does not replace a channel with as many generations.

## Test

`RestoreReplacesOlderRecords` failed before the fix. `BackupOfAnotherClusterReplacesNoChannel` passed before it, and guards the new merge. The reproduction passes.

## Cost

A rebuilt cluster now gets the backup's drains and removals for the node ids that it reuses. Another cluster's backup can still replace a channel of the same name, if it has both more generations and a later creation.

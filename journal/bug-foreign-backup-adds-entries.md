# Another cluster's backup, or a refused one, added entries

A model found it by reading, and another reproduced it. `cluster restore` added another cluster's channels, nodes and revocations. A backup with an invalid channel added its nodes and revocations before it was refused.

## Cause

The command sent the revocations, and then pages of nodes and channels. Controllers checked one page at a time, and nothing checked the backup's origin.

## Fix

The command first checks the whole file against the store, with the controllers' own function. A backup records the authorities' key digests. A cluster that has had a channel accepts a backup only if
they share a channel, or an authority and a node's id and host. Otherwise the error is `foreign_backup`.

An earlier note said that no rule exists, because a cluster that was rebuilt after the loss of every disk shares nothing with its backup. But it has no channel at that step of the runbook.

## Test

`operator/foreign-backup-adds-entries`, `operator/refused-backup-is-partly-applied` (a later find of a model that tested the operator's tools) and `test_refused_backup_adds_no_node_channel_or_revocation` failed before, and pass.

## Cost

A restore reads the store once more. A rebuilt cluster with new channels, and a new authority or new nodes, needs `--allow-foreign`.

## A direct request

`POST /v1/restore` checked no origin. It now refuses a page of nodes that shares no channel and no node with a cluster that has had a channel, unless it has `allow_foreign`. A page of channels alone is invalid without its nodes.
Checking such pages too would refuse the second page of a rebuilt cluster's own backup. `StoreOrderTest.RefusesBackupWithoutCommonChannelOrNode` covers it.

## What remains

**Open:** a cluster that has never had a channel accepts any backup. `operator/empty-cluster-accepts-foreign-backup` is the expected failure.
The runbook's rebuild after the loss of every disk may have a new authority and new hosts, so its cluster, file and command can be exactly those of the mistake. Refusing one refuses the other.

A backup of 0.3.0, and the body of a direct request, name no authority, so a node with the same id and host suffices.

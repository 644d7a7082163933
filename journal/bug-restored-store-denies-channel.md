# An emptied etcd denied a channel

## Problem

In `vmesh-sim --channel-lifecycle --seeds 5106`, an update of an existing channel got 404. etcd had been emptied and verified. The first channel of a node's upload then ended the wait for a new cluster, while the second was still missing.
Verification waits only for the nodes that it hears, so that repair can start. It never proved that a record does not exist.

Reading the code showed the same fault in every answer that relies on an absence:

| Request | Wrong answer |
| --- | --- |
| GET, update, rotation, end, recovery, deletion, revocation; deletion of a key or webhook | 404 |
| A cue | 404, even before the first channel was uploaded |
| A node's lookup, for a join or a publisher | Unknown channel |
| A creation | 200, which later replaced the existing channel and its key |
| Lists; a recorder's `is_complete` | A part, shown as the whole |

## Options

| Option | Assessment |
| --- | --- |
| Verify only after the uploads | Repair and key rotation would wait for an operator whenever two nodes in two cabinets are dead |
| Count the uploads in each controller's memory, as the minimum generation does | After a controller's restart, nodes that uploaded and failed months later count as absent. A summary can also overtake the watch, so the count passes before the mirror has the records |
| **One key, `complete_era`** | Chosen. Any controller writes it once the absent nodes are in one cabinet, or at `cluster accept-store`. It follows the uploads in the order of revisions, and lasts |

Only the last was built. It costs one write per era. Release 0.4.0 ignores the key.

`cluster restore` starts an era, but follows no loss. It therefore keeps a store complete, or else a cluster that was rebuilt under new node ids would wait for the backup's nodes.

**Wrong guess: no documented procedure would need another command.** A local `cluster restore` replaces an etcd that two lost cabinets have left without a quorum, and a test then listed the channels. In that case the command now also accepts the store.

## What remains

- A record that the store has is served at once, although absent nodes may know a later change of it.
- `GET /v1/backup` answers, since `cluster restore` reads it. A restore only adds, so an incomplete backup deletes nothing.
- A rollback that no reachable process can detect starts no era.

Tests: `IncompleteStoreTest`.

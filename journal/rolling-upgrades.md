# Rolling upgrades

Level negotiation existed, and [its design](zones-and-budgets.md#the-protocol-level) had unit tests. No process had ever restarted at another level under load, and every simulated process had the highest level. So nothing checked P34.

## The checks

| Check | Result |
| --- | --- |
| `test_rolling_upgrade.py`: four cabinets, two broadcasts, 14 verifying viewers. Up with a cabinet's loss, back, up again, finalization without a cabinet, a cue, refused rollbacks | Passes in 73 s |
| The same with the programs of 28afedab as the earlier ones | Passes. Both commits have level 2, so the earlier programs were capped too |
| 360 new seeds, of which those with four profiles mix levels: 1,089 rollbacks, 878 refused finalizations, 628 refused processes | No violation |
| The simulator with finalization unchecked; with cues ungated | P34 fails in 9 of 15 seeds; in 7 of 12 |

The first plan for the simulator was an operator who stops rolling back before a finalization can succeed, so that no process would need to exit. A paused controller can hold a request for seconds, though, so that order cannot be arranged.
The simulated process now exits as the real one does, and the operator acts in any order.

One run in three failed in the test itself: it healed a whole cabinet just after starting its node, whose admin port was not yet open. It now starts each process once.

A cap changes only what a process registers and accepts. It cannot show that an earlier program misreads a record, so the simulator checks instead that no such record reaches a disk.

## A restored etcd stayed at level 1

Found by reading. A unit test reproduces it, and so did one of 90 seeds of `channel_lifecycle`. A controller took the level from a node's report only if every stored record supported it. Uploads renew the nodes' records, but not the controllers'.
With an etcd from before the upgrade and one controller down, cues were refused until that controller returned, and an earlier program could join.

| Option | |
| --- | --- |
| Trust any node's report | One faulty node could stop every earlier node in the middle of an upgrade |
| Require reports from two cabinets | A controller receives those of its own cabinets only, so the summaries would need a field |
| Only the nodes' records, and the deciding controller, can hold the level back | **Chosen.** A faulty node can at worst stop earlier controllers once every node is upgraded, and they are off the media path |

## A refusal came too late to be harmless

The runbook runs `node --check` before each restart, but that did not read the data directory. An operator who rolled back after finalization learned of it only when the running node had stopped.
The level is now checked with the directory's other bindings, by `--check` too, and before the write-ahead log is recovered.

## What remains

- Finalization judges the last registration. A process that is rolled back while it is down, or up to 2 s before the command, is refused afterwards instead. Such a node serves until it reaches a controller.
  Closing that needs the level in the links' handshake, and a second path for the error. No released program has level 1 and today's peer protocol, so it waits for level 3.
- A rebuilt etcd lacks the controllers that are down, so they do not hold finalization back.
- After a restore, the level returns with the next report after verification. For up to a second, a cue can get `upgrade_incomplete`.

## Earlier releases

The fixtures of 0.3.0 and 0.4.0 were compared in five fields of five channels. They are now compared in every field of all seven records, the tombstone included, except versions and placement. Nothing was lost.
Two things have no fixture, and were only compared in the source: release 0.1.0, whose file formats and stored messages equal those of 0.2.0, and the controllers' files of 0.4.0, whose formats are unchanged.

## Deleted names

The limit of 200,000 channels already excluded deleted ones, but had no test. A tombstone is still kept for good, for at most 2,000,000 different names. Heap per tombstone, measured with 100,000:

| Name | Value in etcd | Controller | A node's two directories | At the limit: controller; node |
| --- | --- | --- | --- | --- |
| 20 characters | 69 B | 1,696 B | 671 B | 3.4 GB; 1.3 GB |
| 63 characters | 112 B | 1,968 B | 870 B | 3.9 GB; 1.7 GB |

Dropping old tombstones was considered, and not built. A cluster-wide floor for generations would keep URLs unique. But a node or a backup of any age may bring a deleted channel back with its key,
and only the tombstone tells it from a channel that a restored etcd has lost. Controllers also treat a deleted key as a restore. So it needs an age beyond which disks and backups are refused, which weakens P23b.

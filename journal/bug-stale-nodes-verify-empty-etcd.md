# Stale nodes verified an emptied etcd

Found by a model that tested the operator's tools. Two of six nodes were off during a rotation and a re-creation. etcd was then emptied, and those two started 20 s before the others.
All 27 segment files were deleted, the replaced key published, and the new one did not.

## Cause

One `version` ordered a whole record, and every repair renews it. Controllers marked the four absent nodes down and replaced their roles, which gave the stale
records versions of the new era. The current nodes' uploads then lost. A cabinet also counted as heard through any one node.

## Fix

- An operator's write leaves a stamp on the channel's identity, on its key, or on a node's lifecycle. Repairs preserve stamps. `StoreMirror` derives them from the difference to the previous record, so no caller can forget one.
- Uploads and backups merge by field (`record_merge.cc`). A node refuses a record that would undo a change, and uploads.
- A channel is not repaired until two of its replicas have uploaded. Otherwise the abort of a stale joint phase outranks its completion.
- While nodes of two cabinets have not uploaded, new generations skip to a range of the era.
- Verification needs half of the nodes too, unless the silent ones are all in one cabinet.

Only a write that can be confirmed is stamped: the initialization, and not the placement. Otherwise a stale node's unfinished creation, which controllers abandon after 25 s, would delete the finished channel.

| Stamp | Assessment, by reasoning |
| --- | --- |
| A counter | Two lost rotations outrank one later rotation |
| The store's version | Needs no clock. But a cluster that is rebuilt from a backup cannot know the eras that came after that backup, so a returning node can outrank it |
| The wall clock, raised above the replaced stamp | Orders unrelated histories. A controller whose clock is behind loses to a lost change |
| **That, and a change of the store's current era outranks every upload** | Built. Clocks decide only where nothing else can |

## Test

In `tests/control/store_order_test.cc`, these failed before the fix: `RepairOfStaleRecordsUndoesNoChange`, `MergesChangesOfBothStoresAlthoughClockWentBack`,
`IssuesNoGenerationThatAbsentNodesMayHaveUsed`, `WaitsForMostNodesBeforeItUsesRebuiltStore` and `AbortsNoJointPhaseThatAbsentReplicasMayHaveCompleted`. The reproduction passes.

## Cost

Two more fields in a channel's record, and one in a node's. A controller that starts with over half of the nodes silent needs `cluster accept-store`.
With nodes absent, segment numbers of a new channel can start above 2,000,000,000,000. `BackupTest.GivesKeysAndGenerationsToRebuiltCluster` expected generation 1 with eight nodes absent, and now expects the skip.

## What remains

- If stale nodes are the majority, their state applies until a current node returns. Nothing that they hold can tell them so.
- Two changes under release 0.3.0 are still ordered by version.

## Mistakes on the way

The first build compared a node's registration with its stored record including the stamp, and so rewrote every node every 2 s. `WritesNothingInSteadyState` caught it.
A model that tested the first fix found three more faults:

| Fault | Test |
| --- | --- |
| When an upload replaced an unfinished creation, that request answered 200 with a key that the channel lacked: the merge kept its first key hash | `CreationFailsIfUploadReplacesItsPlacement` |
| The loss of one cabinet with most of the nodes blocked verification | `VerifiesRebuiltStoreWithoutOneLargeCabinet` |
| An old copy of etcd [passed the absent nodes' revision](bug-returning-node-never-converges.md) | `OldCopyOfStoreLearnsChangesAfterItHasRepeatedTheirRevisions` |

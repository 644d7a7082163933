# `node remove` succeeded while the node held the only copy of retained segments

Found by a model that tested the control plane (`control/remove-drops-recovered-segments`).

## How it showed

After `channel recover`, the survivor was being removed when its uplink failed for 12 s. The command returned, the node was stopped, and every segment from before the recovery answered 503.

## Cause

Nothing copies an archived generation, so a removal waits for its expiry. `ClusterState::has_role` counted a holder only while it was up, to let the lost replicas be removed.

## Fix

A recovery records which replicas answered it, in the archive's `survivors`. Those keep their role until the archive expires, up or down. Any other holder keeps it until it has been down for `replica_timeout`.
That timeout alone would only have lengthened the outage that loses the segments. It is all that protects an archive of 0.3.0, which names no survivors.

## Test

`ArchiveTest.SurvivorOfARecoveryIsRemovedOnlyAfterItsSegmentsHaveExpired`, which failed before the fix.

## Cost

If the survivor is lost for good [before it is copied](bug-remove-survivor-waits-for-expiry.md), its removal waits for the archive's expiry: 11 minutes by default.

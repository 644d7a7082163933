# Replicas stayed in one cabinet after a node's move

Found by a model that tested the operator's tools. A node restarted with the `cabinet` of another replica. Nothing reported or repaired it, and with the third replica lost, segments were listed with both copies in one cabinet.

## Cause

Cabinets were compared only at placement.

## Fix

The node that entered the cabinet last acknowledges no record of that channel. It knows this from its own settings, before any controller has registered the move. `channel show` reports `replica_cabinet`, and controllers replace that replica at once.
It still votes for leases and serves its segments.

## Test

`TwoReplicasOfOneCabinetCommitNothing` and `ReplacesReplicaThatMovedIntoCabinetOfAnother` failed before the fix.

## Cost

Each acknowledgement looks up three nodes. Until the replacement, the channel needs both other replicas. Two nodes that move into one new cabinet at once notice it only when a controller has registered one of them.

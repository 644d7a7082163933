# Repair chose the same unusable node each time

Found by a model that tested the control plane. One spare node could not reach one survivor. Four joint phases in a row chose it.

## Cause

An abort left no trace, and the choice is deterministic but for ties.

## Fix

The channel's record lists the last 16 failed members until a replacement succeeds. Nodes, and then cabinets, with the fewest failures come first.

## Test

`TriesAnotherNodeAfterJointPhaseTimesOut` failed before the fix.

## Cost

One more field in etcd.

# A node with a hung disk could not be removed

Found by a model that tested storage and repair. `node remove` timed out, although both other replicas were complete.

## Cause

A move required all three replicas to be complete, including the one that leaves.

## Fix

A removal requires only the other two. The leaving replica still keeps its segments until the new one has backfilled.

## Test

`RemovesNodeWhoseOwnReplicaIsIncomplete` failed before the fix.

## Cost

None known.

# A node with a hung disk could not be removed

Found by a model that tested storage and repair. `node remove` timed out, although both other replicas were complete.

## Cause

A move required all three replicas to be complete, including the one that leaves.

## Fix

A removal requires only the other two. The leaving replica still keeps its segments until the new one has backfilled.

## Test

`RemovesNodeWhoseOwnReplicaIsIncomplete` failed before the fix.

## In a local cluster

The command then still exited 1 with `stop_failed`, as a model noticed: a process that a frozen file system blocks outlives SIGKILL. It runs no further instruction, so the removal now succeeds, after the same wait of 30 s.
`storage/remove-hung-disk-never-ends` also checks the exit status, and failed before.

## Cost

None known.

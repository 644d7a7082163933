# Two isolated replicas continue a recovered channel

**Open.** Known from the fix of a [rotation](bug-isolated-replicas-accept-rotated-key.md), and reproduced by a model. `ingest/isolated_replicas_outlive_recovery` is the expected failure.

Two replicas reach only each other, and an operator runs `channel recover`, which the runbook allows only if they are lost for good. They acknowledge frames of the earlier generation until they hear another process.

## Why no fix exists

The two replicas receive what they would if every other process were dead, and must then continue. The controllers receive what they would if the two were dead, and `channel recover` exists for exactly that case.
A [deletion](bug-isolated-replicas-accept-deleted-key.md) can wait for a quorum, but a recovery that had one would not be needed. No fix was built.

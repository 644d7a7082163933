# A node that missed a rotation could accept the old key

## Symptom

From the journal, where it was a known limit. It did not show on the real programs, in two runs with a node cut off from all controllers, and three
more with 30% loss towards it: the replicas sent the new configuration before the session began. A scripted cluster that drops that one message gave
the old key `READY`, and replaced the live publisher.

## Cause

Replicas granted a claim whatever configuration the claimant had checked the key against.

## Fix

A replica ignores a claim whose configuration is older than its own key. The node receives the configuration, and refuses the publisher. Controllers
stay off the media path.

## Tests

`SessionTest.NodeThatMissedARotationGetsNoLease` failed before.

## What remained

Two replicas that had [both missed the rotation](bug-isolated-replicas-accept-rotated-key.md) still granted the lease.

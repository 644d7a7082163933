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

## Cost and alternatives

The old key still works if the node and two of the three replicas have all missed the rotation, and hear from nobody who has not. `rotate-key` could
wait for a quorum of the channel's replicas to close that; it was not tried.

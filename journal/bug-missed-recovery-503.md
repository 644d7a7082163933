# A node that missed a recovery answered 503 without controllers

Found by a model that tested storage and repair. It returned while the controllers were down, and never learned the new generation.

## Cause

Peers answered its old id with the archive's configuration, which it ignored because the name differs.

## Fix

Peers send the channel's configuration, from which the archive is derived.

## Test

`NodeThatMissedRecoveryLearnsItFromPeer` failed before the fix.

## Cost

None known. A node that missed a deletion and a re-creation still needs a controller, because no peer knows its id.

# A node with an empty disk accepted a revoked id

Known from earlier runs; a model that tested the known limits reproduced it. A node restarted with an empty data directory while the controllers were down, and answered a revoked node.

## Cause

Only controllers sent the list, and a missing list counted as an empty one. A node that was off during a revocation had the same gap.

## Fix

Until a controller that hears most cabinets has answered, a node requests the list of each node that it talks to, and refuses those ids. They stay in memory, and are dropped at that answer, so no node can revoke another for good.
A node that no controller has registered accepts a node only once another's list lacks it.

Waiting for a controller would be simpler, but a replica with a new disk could then not recover from its peers while the controllers are down.

## Test

The reproduction failed before, and passes. `RevocationBootstrapTest` covers both cases.

## Cost

One request to each peer after a start. Until a controller answers, a stolen node can make a starting node refuse others.

## What remains

**Open:** a node with a new disk that reaches only revoked processes, a controller or two nodes, accepts them. `storage/empty-node-accepts-two-revoked-ids` is the expected failure.
They send exactly what valid ones would, and the node has no other knowledge. It must accept a valid controller to register, and two valid nodes to recover its replicas without one. No fix was built.

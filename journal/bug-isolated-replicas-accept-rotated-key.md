# Two isolated replicas accepted a rotated key

Known from the journal (K13); a model that tested the known limits reproduced it. Two replicas reached only each other, `rotate-key` succeeded, and they acknowledged frames under the old key.

## Cause

Any two cabinets confirmed a rotation, and any two replicas grant a lease. The two sets did not have to intersect.

## Fix

A rotation is confirmed only once a quorum of the channel's replicas has synced it too. Each of those [refuses a claim](bug-stale-node-accepts-rotated-key.md) under an older key.

| Alternative | Assessment, by reasoning |
| --- | --- |
| A new session needs a controller | Broadcasters could not reconnect while the control plane is down |
| Do not wait for replicas that are marked down | Isolated replicas are marked down after 4 s, so the bug would return then |
| A node that hears few cabinets refuses new sessions | Also stops the survivors of a large outage, and needs a majority of nodes, since two stale nodes can be two of three cabinets |

## Test

`StoreOrderTest.ConfirmsRotationOnlyOnceQuorumOfReplicasHasSyncedIt` failed before. The reproduction passes.

Two tests of `store_order_test.cc`, and about half of the placements in `operator/stale-nodes-verify-empty-etcd`, rotate a key without two replicas. They now accept that it is
stored but unconfirmed, and still require that it survives.

## Cost

With two replicas unreachable, `rotate-key` takes effect but fails, and its `--idempotency-key` gets the key once one returns, or after `channel recover`. Nobody can tell dead replicas from isolated ones.

`channel delete` [now waits too](bug-isolated-replicas-accept-deleted-key.md). `channel recover` [cannot](bug-isolated-replicas-outlive-recovery.md).

# Joining a membership without the control plane

## Problem

Replica D replaces C in {A, B, C}. D used the rule for restarts, and waited for both A and B. If B failed before D had answered, the
new set had only A, and the channel had no joint quorum until a controller aborted the move. That put the controller and etcd on the
failover path, against the design. The window is a few round trips, but a controller also starts moves for up to 3 s after B has
failed, while B's last report is still valid. The independent history check hit it in each of its three passes.

## Options

| Option | Result |
| --- | --- |
| Abort when B is marked down | P9 6.6 s |
| Query the replicas four times a second, and abort after 700 ms of silence | 2.84 s. 4.3 s if any controller was in B's cabinet |
| Also abort during a controller takeover | 4.40 s if the move's owner was in B's cabinet |
| Choose an owner outside the replicas' cabinets | Not built. etcd's leader can be there too, and with three cabinets no such owner exists |
| D reconciles with any two of A, B and C | Unsafe: the model finds a lost commit in 160,000 states (`WITHOUT_NAMED_PROCESS`) |
| **The same, and the membership names D's process** | No stall, even with every controller down |

The unsafe case needs D to forget. B and D commit under the final set, while A and C are still in the joint phase. D restarts with a
rolled-back disk, A and C vouch for it, and A and D are then a quorum without the record.

Each process has a random token, which its reports carry, and the controller writes D's token into the joint membership. A membership
that contains a token was written after that process started. So no earlier process of D has voted under it or under a later one, and D has
nothing to forget. What it must learn was committed by a majority of the old set, which any two active members reveal. If D restarts in
the joint phase, it stays inactive, and the controller starts again with the new token.

An unnamed process could have kept the old rule instead of staying inactive, which would have allowed old controllers with new nodes. I
rejected that: if a paused process of D resumed beside its replacement, the two could reconcile with different pairs, and B would never
learn that one is obsolete. It would also be a second path to model. The cost is an upgrade order: controllers first.

D copies from the two peers that answered last. With a fixed pair, a peer that fails after its reply would hold up the copy forever.

## Evidence

- The model is safe at the bounds of docs/verification.md. Its replacement searches grew by about 60%. One longer search, with two
  restarts of any replicas and no abort, found nothing in 86 million states.
- The simulator's maintenance profile now cuts the power of B's cabinet and of every controller as a move starts, and requires P9, P13
  and no expired lease elsewhere. With D waiting for all three old members, 27 of 30 seeds fail.
- The change removed the joint-phase queries, the silence timeout, the pause between moves, and the exception to the takeover delay.

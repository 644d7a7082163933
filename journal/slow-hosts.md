# Slow hosts

At full size, up to one VM in ten had over 20% steal, and 84 to 98% of the leases that moved without a fault left such a VM. A takeover always chose the first standby,
so one in ten went to another slow host, and could move again.

## The rule

Each node keeps the median of its processing delay over 16 s. Standbys report it to their primary and to the replicas, in messages that they send anyway.
A standby with over twice the other's delay, plus 10 ms, ranks last in a takeover and in a move.

| Option | Why not |
| --- | --- |
| A fixed threshold | On a fleet that is busy everywhere, nodes would cross it at random, and the takeovers would lose their even spread |
| The slow standby declines, as a draining one does | The next one starts at least 150 ms later |
| The encoders' speed | A standby does not encode, and a configured cost may be wrong on every host |
| Moving a primary off a slow host before it lags | A move without a lag is churn whenever the judgement is wrong |

## What is known

Two scripted tests show the order: a standby with 30 ms is passed over, and neither 30 against 20 ms nor 150 ms for 4 s changes it. **The goal, no second move with a tenth of the hosts at half speed, was not measured.**

The rule sees a host that makes threads wait, as steal does. It does not see one that runs every instruction slowly, or a CPU quota that an idle standby does not reach.
Replicas learn of a slow standby after 8 to 18 s. Relays do not use the figure; [placement does](next-target.md#slow-hosts).

## Evacuation

In a run of 2,400 nodes on 240 hosts, 13 hosts with 26 to 39% steal had a standing queue of 1 to 3 s for minutes, 7 more had over 0.1 s, and 204 had 0.01 s. The slow ones lost their primaries (6 left of 53 per host), but kept all 38 replicas.
About 1.5% of the channels had two of three replicas on such hosts, or one and the lost cabinet. The failover delay was 0.4 s at the median and 97 s at 99%.
Controllers now [move replicas and standbys](../src/protocol/control/README.md#slow-hosts) off such nodes, by the membership change of a repair, so the log's rules and its model are unchanged.

| Option | Why not |
| --- | --- |
| Evacuating every slow node, by the median plus 10 ms | Up to half of a busy fleet qualifies, and copies add to an overload. Against the 80th percentile, at most a fifth can |
| Treating the node as lost | Repairs have no rate limit, and accept a worse zone or another slow target |
| A mark in the node's record | Controllers would agree exactly, and remember it through a restart. It needs a new stored field and a rule for merging it, and they see the same reports anyway |
| A report field for the queue | Both delays get the same response, so one field has the higher. Without the deduction of 50 ms, jitter would make nodes slow for placement |
| Forgetting a node once it recovers | It may have recovered because its roles left. Rebalancing would return them |

`SlowHostTest` simulates 30 production nodes with 20 channels, and makes three nodes slow, of which two hold replicas of one channel. The delays are the highest in 8 s, of clients at other nodes.
"Without" stops the controllers before they act, and measures 51 to 59 s after the fault. The other seeds and faults used a copy of the test with those parameters.

| Fault | Seeds | Acknowledgement, without | With | Segment, without | With | No channel has two slow replicas after | No slow replica or standby after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A queue of 1 s each way | 4 (3 without) | Stalled throughout | 26 to 28 ms | Stalled throughout | 83 to 91 ms | 36 to 38 s | 40 to 43 s |
| A queue of 0.3 s | 2 | 1.1 s before the move | 27 ms | 1.6 and 21 s before the move | 89 ms | 33 to 35 s | 35 to 39 s |
| A queue of 1.5 s, and 10% loss | 2 | Stalled until the move | 28 ms | Stalled until the move | 89 ms | 44 and 62 s | 49 and 70 s |
| Paused for 400 of every 410 ms | 3 | 0.9 s | 26 to 28 ms | 1.6 to 2.3 s | 1.2 to 2.1 s | 35 to 37 s | 38 to 41 s |

Each of the 6 to 9 replicas moved once, and none returned in 25 s after the fault. A queue of 0.1 to 0.5 s at every node moved none.

The first version replaced standbys only beside a known primary. In one seed, all three candidates of a rendition were slow, the controller knew no primary, and nothing changed. With 30 s between attempts, the slower seed with loss took 71 and 78 s: its slow nodes are marked down now and then, which aborts a joint phase.

### What remains

- **It has not run on real hosts.** The simulated replicas are small, so the times above include almost no copying. A channel's second replica moves only after the first is copied.
- A channel with two slow replicas still stalls for over half a minute. Detection takes 28 s of that.
- A node that waits for a CPU can keep primaries: 6 to 10 stayed in the last row, where the segment delay hardly fell. Relays and viewers are not moved either.
- A slow replica is not replaced while another replica of its channel is down; that one's repair comes first, and needs the slow one's vote.

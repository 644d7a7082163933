# Limits on the audience behind a shared queue

## Problem

With [the overload manager](overload-manager.md), a fast surge still collapsed a fleet whose nodes share a packet rate, and it stayed so: [from 533,000 viewers to 124,000](full-size-sets.md), and [from 201,000 to 900](overload-on-real-hosts.md).
No scenario on one machine had the fleet's timeout of 1 s. Two now do, with 24 nodes in eight cabinets: `overload_shared_surge` has the first kind of collapse, and `overload_shared_burst` the second.

**Every figure is one run,** on a machine at a load of 40 to 180, and old and new were not alternated. Relays and channels became cheaper between the rows, so no row is the gain of one change alone.

A trace of every node's measurements, four times a second, showed this for the surge:

| Time, s | Playing | Polls wait, ms | Queue pressure | Joins admitted/s | Timeouts/s |
| --- | --- | --- | --- | --- | --- |
| 14 | 1,200 | 29 | 0.08 | 0 | 0 |
| 16 | 1,738 | 167 | 0.10 | 1,026 | 240 |
| 18 | 2,792 | 433 | 0.38 | 674 | 2,060 |
| 26 | 2,111 | 1,240 | 0.83 | 15 | 3,180, of which 1,763 rejoins |
| 48 | 4,306 | 497 | 0.69 | 348 | 690, and it begins again |

- The standing delay was 2 to 4 s behind the polls. The `barriers` trigger stayed at 0.2, since it had learned the onset as the usual delay, and ignored polls that failed.
- The delay followed the *rate* of joins more than the audience. A join costs a connection, messages and three or four segments.
- Rejoins were never refused, timed out, and came back after 200 ms.

## What each step did

`overload_shared_surge`: 22,200 viewers offered, and a cabinet loss.

| Step | Playing: most; mean | Lowest audience, % | Rebuffering, % | Joins unanswered, % | Moves |
| --- | --- | --- | --- | --- | --- |
| 6be06861, on five cores | 4,680; 3,659 | 62 | 28 | 45 | 0 |
| Shed the newest viewers at a pressure of 0.92; a steering TTL of 30 s | 5,001; 3,899 | 62 | 33 | 30 | 0 |
| And a rate of joins that follows the present delay; limits on rejoins and retries; shedding only while viewers reconnect | 6,829; 4,980 | 43 | 22 | 2.6 | 0 |
| And early bytes of the status line; a reserve for a cabinet loss; cheaper barriers | 6,974; 6,299 | 78 | 5.4 | 0.9 | 0 |
| And a budget for stray streams; dropped SYN packets | 6,753; 6,385 | 92 | 0.11 | 1.0 | 3 |
| The final tree, with cheaper channels, beside a full test run | 7,033; 6,087 | 73 | 10 | 1.3 | 3 |

**Wrong guess: that an order of shedding would be the cure.** By itself it gained nothing. The links' congestion delay has a half-life of 2 s, so nodes kept shedding for 6 s after the queue had gone.
And a shed player of the load generator makes three connections per `Retry-After`, which at these bitrates is about half of what it costs while it plays. Shedding is only the way back from an overshoot.

**The rate of joins is what prevents one.** With audience A, a rate r and a join that costs c seconds of playing, the load is A + c r. Holding the delay holds that sum, so A approaches the capacity from below.
The third row had no stalls before the cabinet loss, but had filled the whole capacity, and fell to 2,500 after it.

**Early bytes.** A poll waits about three times the network's queue, so a queue of 200 ms made players with a timeout of 1 s reconnect. One byte of the status line keeps a player that times out by inactivity; it does nothing for one with a deadline for the whole request.
The simulator disagrees with the real run: without early bytes its viewers stall 9% of the time instead of 12%. Its requests are not coalesced, and its viewers have no buffer beyond three segments. They were not measured alone on real processes.

## When no refusal arrives

In `overload_shared_burst` the queues reach 0.9 s within 3 s. Every client then gives up before its answer, and the replies to 6,000 SYN packets a second keep the queues full. No rule in the node's threads can act, since no request reaches them.

| Step | Playing, about 20 s after the burst; mean | Rebuffering, % | Moves |
| --- | --- | --- | --- |
| The fourth row above | 0 until the audience left | | |
| The kernel drops SYN packets | 908; 935 | 42 | 8 |
| And joins are refused meanwhile | 483; 1,021 | 14 | 24 |
| The final tree, with cheaper channels | 244; 1,082 | 9.3 | 27 |

In the second row, the short queue looked like spare capacity, and nodes admitted 433 viewers a second. The filter needs `CAP_NET_ADMIN` on the kernel of these runs; a process without it got `EPERM`, and would stay collapsed.
A smaller backlog cannot replace it: the kernel drops SYN packets only once completed handshakes fill it, and here none completes. At a threshold of 400 ms the filter also delayed joins of `overload_shared_packets`, whose clients wait 3 s; it is now 550 ms.

## The other scenarios

| `overload_` | 6be06861: mean playing; rebuffering, %; unanswered, % | Now | Still misses |
| --- | --- | --- | --- |
| `shared_packets` | 1,817; 15; 10 | 2,161; 3.4; 13 | Rebuffering, joins, acknowledgements, other channels. Another run had 6.7% and 6 moves |
| `shared_cpu` | 5,520 and 7,078; 0.08 in the second; 5.6 | 8,296; 0.15; 0.25 | The audience, which grows until the end; joins, acknowledgements, other channels |
| `shared_uplink` | 407; 31; 16 | 379; 14; 17 | All but moves, packets and the return |
| `uplink` | [575; 6.0; 0.2](overload-scenarios.md) | 543; 5.8; 0.1 | The audience, rebuffering, joins, other channels |

## What failed, or is open

- **Withdrawing every top rendition from a congested network** gave `shared_uplink` 490 to 545 viewers, but 27 to 36% of rebuffering, and refusals before the surge. It was removed.
- **The simulator shows no gain.** Its twelve seeds had missed the return because its players forgot their token, and joined again as new viewers. With players that keep it, the old admission passed all twelve, with 6.3% of stalls at 1.47 times the base audience.
  These limits gave 7.3% at 1.31, and three failures. With cheaper relays and channels, viewers are more of each host's load, and it is 11.7% at 1.21, with four failures; the old admission was not run on that tree.
  Its audience triples within 6 s, at 25 viewers per node. A quarter of the nodes had too few connections for their queues to count, and kept admitting; they now count while joins are refused (12.8% to 11.7%).
- Beginning the limit on joins at a pressure lower by 0.07 gave 8.7% there. It was not taken, since it may refuse joins below 70% of the capacity.
- `overload_uplink` is unchanged. Its stalls follow the return of the lost node, which offers every rendition again.
- Acknowledgements and other channels still wait 2 to 5 s in a shared queue after a cabinet loss, and leases can move. Nodes shed viewers only once those fail, not to shorten the queue for others.
- The burst still moves leases, and its P3 and P7 reports were not examined.
- A delay that begins at a steady audience counts as a longer route up to 300 ms, also when a cabinet loss causes it.
- The budget for stray streams has a unit test, and no measurement of its own.
- `EgressLimiter`, `CpuLimiter`, `SaturationDetector` and `TimeDivider` remain. Only the rate limit of returning viewers was replaced.

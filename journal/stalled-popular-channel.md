# A stalled popular channel, and slow sources

## Problem

`full_size_overload` at 28afedab, **one run**, laid out as [before](full-size-cheaper.md), on other VMs. It has the evacuation of slow hosts, the budget for streams and the dropping of connections.
The brief's surge has 14.9% of its joins refused, 1.6% of rebuffering, and a failover delay p99 of 42 s. With twice the audience, 41% of the earlier viewers play at the worst, instead of 8% of the peak.
But 35 s after the extra load, 18% still stall, on every host.

| From, s | Playing, thousands | Hosts with a queue over 0.1 s | Packets/s per host | Subscribed renditions |
| --- | --- | --- | --- | --- |
| 90 | 1,158 of 1,182 | 12 | 13,900 | 116,000 |
| 160 | 1,156 of 1,187 | 24 | 17,900 | 161,000 |
| 180 | 480 of 1,974 | 62 | 21,100 | 191,000 |
| 220 | 911 of 2,382 | 72 | 21,800 | 248,000 |
| 260 | 966 of 1,182 | 40 | 22,000 | 251,000 |

The tables below come from the hosts' records. A host's queue is sampled every 10 s, and failures are thinned, so each attribution is approximate.

## Why it did not recover

Each cabinet has four hosts, and one of them has both relays of the surging channel. Three of those 60 also have its replicas.

| From 260 to 270 s | Other hosts | Relays' hosts | Replicas' hosts |
| --- | --- | --- | --- |
| Median queue, ms | 25 | 89 | 30, 270 and 1,340 |
| Viewers' connections, median | 8,300 | 12,200 | 14,000 to 22,600 |
| That channel's failed requests per second, from other hosts' viewers | 590 | 2,400 | 1,600 to 4,000 |
| Admission replies/s, mean | 55 | 1,470 | |

**The viewers had moved to the nodes on which every viewer's barrier depends.** The records have no set sizes; the code, and then a test, gave the loop:

1. A member counts the viewers that request segments. In a stall it counts none.
2. An entry node with under 125 viewers and no *new* joins stops serving the channel's joins itself.
3. Each answer of an empty member halves the router's set. It ends at its minimum: two replicas.
4. Rejoins go there. So do new backups, since a steering server without viewers assumed the minimum too.
5. Those hosts' queues delay the barriers, and the stall continues.

One member on a restarted or slow host also shrank the set, without any stall. A replica's host had 22,000 connections before the overload began, against 10,000 elsewhere.

| Change | Test with 120 nodes | Before | After |
| --- | --- | --- | --- |
| A rejoin keeps its channel local, and stays at its entry node | Nodes that get 480 rejoins after 22 s of a stall; admission requests | 2; 877 | 120; 0 |
| A rejoin delays shrinking by 10 s | Nodes that get 48 rejoins, which are too few to be local | 2 | Over 24 |
| So does a newer member with half its share | A set with one empty member in ten | | Keeps its size |
| A steering server draws backups from a set that includes itself | New backups that are replicas, of 1,826 | All | Under a quarter |
| A rejoin that needs no message is not limited | Admitted at a congested node, of 50 | Under half, as for those that need a barrier | 50 |

| Option | Why not |
| --- | --- |
| Counting rejoins as a raid | It would spread every stalled cold channel to all nodes, as it [once did](rejoin-collapse.md). A rejoin only keeps a channel local that a router has declared so |
| No limit on any local rejoin | One that waits for a slow barrier times out, and [those were half of a collapse](audience-limit.md) |
| A delay of 30 s after a well-used member | A set then outlasts its audience, and a test of that failed |

## Slow sources

Every timeout of delivery grows with its link's round trip. That keeps load from causing retries, but **a node behind a queue of seconds thus never fails**, and keeps its role as a source, router or member.
Successive slots share a host, so both relays of a channel are usually slow together. Slow here means a queue of over 0.1 s for joins, and 0.15 s for segments.

| Joins refused before 166 s, by the first slow part | Count | Probes' segments from 85 to 163 s, likewise | Count | Over 0.45 s | Over 5 s |
| --- | --- | --- | --- | --- | --- |
| The viewer's own host | 26,100 | Two replicas, slow or lost | 15,900 | 66% | 4,267 |
| The entry node | 2,400 | Ingest | 17,600 | 25% | 38 |
| **The router** | 27,400 | The primary | 9,400 | 47% | 153 |
| Two replicas | 3,200 | The probe's node | 5,200 | 34% | 61 |
| **One replica** | 4,900 | **The relays** | 4,700 | 28% | 101 |
| None | 8,100 | **One replica**, slow or lost | 99,800 | 11% | 1,178 |
| | | None | 314,900 | 4.5% | 17 |

The changes address the rows in bold. A peer is on a slow host if both its round trip and its reported queue exceed twice this node's own queue by 100 ms. Such a source ranks last, slow relays are replaced by one substitute, and joins skip such routers and members.
With two of 30 simulated nodes behind 250 ms each way, 55 of 2,800 polls at the other nodes waited over 250 ms, and up to 1,176 ms. Now none does, and the longest takes 72 ms. That is one seed.

| Option | Why not |
| --- | --- |
| Marking evacuated nodes as unavailable in the directory | **Wrong guess: that slow hosts stay slow.** Most of the 18 that I traced had 30 to 60% steal for 10 to 60 s, and evacuation begins after 28 s |
| Steering viewers off a slow node | Here its viewers run on the same host, and would then cross its queue for every request |
| Counting the wait for a CPU | A relay that its own children saturate would send them to other cabinets. That case has its withdrawals |
| The entry node as the router, if both relays are slow | It sees too few joins to detect a raid |

## The simulator shows no gain

Seeds 1 to 8 of `--shared-bottleneck` stall 11.3% of the time before, and 10.9% after. Three fail before, and four after: leases move in one and in three of them, once or twice each.
Its 25 viewers per node fill no member's share, and its hosts are equally slow, so it has neither cause.

## What stands in the way

**None of these changes had run on real hosts when this was written.**

1. **The failover tail is channels without a fast quorum.** Of 852 stalls of over 7 s, 809 had two or three replicas slow or lost at some time. A slow host's queue is at the meter's limit of 3 s, so nothing commits in time.
2. **The longest stalls, of 110 to 170 s, outlast their cabinet's loss.** A replica that lost power votes only after reconciling with both others, and one was on a host that stayed slow. That host still reported, so it was never lost, and no merge began.
   Handshakes with such hosts failed after OpenSSL's 12 repetitions, which by the code take under 5 s. Whether a longer limit would let them reconcile was not tried.
3. **A slow host's own viewers.** The load generator runs them there. They have most of the surge's rebuffering, and a third of its refusals. Those that fail over stay remote, at about 4.5 packets a second instead of 0.65.
4. **Lease moves in the overload.** In the surge, 81% of the 3,700 moves for `degraded_link` led from a host with a queue of over 50 ms to one without, so they help. In the overload, 88% of 6,700 led to a host with such a queue, as did 95% of 3,000 for `cpu_overload`.
   Moves also separate a ladder's primaries, which is the likely reason why heartbeats rose from 119,000 to 175,000 a second, and sync notices from 100,000 to 181,000. [The rule has changed since](#moves-to-a-congested-standby).
5. **Streams.** After the overload, 17,000 open in each second. Probes ask a random node whenever a segment is 300 ms late, and each such request subscribes up to three nodes for 10 s. I took that for an effect of the late segments, and left it.

## A replica behind a queue of seconds

Item 2 has two causes. Reconciliation's own timeouts are neither: a reply counts whenever it arrives.

**The handshake.** A dial ended after 4.9 s, and its late answers got a reset. From a round trip of about 4.6 s, the server reached its own 12 repetitions first. A client also had only 10 s for its two or three round trips.
Now an answer to an expired dial adds 1 s between the flights to that peer, and a client's 10 s count from its last answer. These are single runs of two real transports, through a delaying relay without loss:

| Round trip, s | First message before, s | Datagrams | After, s | Datagrams |
| --- | --- | --- | --- | --- |
| 3; 4 | 7.5; 10 | 39; 46 | The same | The same |
| 4.7 | None in 44 | 215 | 21 | 77 |
| 6 | None in 44 | 317 | 20 | 81 |
| 8 | None in 44 | 302 | 33 | 110 |

Every round trip from 3 to 9 s, in steps of 0.2 s, connected within 41 s, or within 56 s when the server required a cookie.
Longer intervals for every dial were rejected: a peer that restarts must be reached within 500 ms.

**The link, which is not fixed.** It forgets a packet after `kMaxPacketAge`, 3 s, and a later acknowledgement does not count. So at a longer round trip its circuit breaker opens and never closes, and reconciliation's messages do not pass.
A merge follows only if the controllers lose the host too. One simulated seed; the power returns 12 s after the queue begins:

| Round trip to the slow replica | Its path to the controllers | Result |
| --- | --- | --- |
| 2 s | Fast | Reconciled 6 s after the return |
| 3 s | Equally slow | Reconciled after 9 s |
| 5 s; 8 s | Equally slow | Merged after 62 s |
| 5 s | Fast | **Neither in 120 s**: `capacity/slow_replica_blocks_reconciliation` |

That the full-size stalls were the last row is an inference: a path between two loaded hosts has both queues, and one to a controller has one. So the handshake's fix may not shorten them.

| Option | Why not |
| --- | --- |
| A packet age that follows the round trip | The breaker is what keeps frames and repairs away from such a host, so it would get more packets under stress. Not tried |
| Counting a late acknowledgement as a sign of life only | Shards would repeat without ever counting as delivered |
| Merging when a reconciling replica's peer is silent, although it reports | Probably the right fix, since P23 allows new names. It changes when a live replica is excluded, and needs the model and many seeds |

## Moves to a congested standby

Item 4 overstates the waste: by the sampled queues, a third of the overload's moves did lead to a host with under half the queue.

| Cause | Gap | Change |
| --- | --- | --- |
| `degraded_link` | The standby had to be measurably better already, but by its links to the replicas, which it may use only every 20 s | It reports at least four times its own congestion delay above 50 ms, as the holder counts the replicas' |
| `cpu_overload` | Only cores counted | If both nodes have over 50 ms, the standby's must be measurably lower. Otherwise the rendition pauses if it must. The lowest cannot pause, and is exempt |

By the samples, the second rule covers up to 1,865 of the overload's 3,038 moves, and 24 of the surge's 225. The first cannot be estimated from them, and a standby whose status is missing still counts as better.
The holder does not use the link's `peer_congestion_delay` for the first: that presumes its own queue of the standby until a later report, which would delay the move off a slow host.

**No gain was measured.** Seeds 1 to 4 of `--shared-bottleneck` move no lease, and have the same results before and after. Only `CongestedStandbyTest` shows the rules. The cost is more paused renditions while a fleet is congested.

[Runs on real hosts](full-size-evacuation.md) then showed neither a gain nor a loss from these changes.

# A queue that every node shares

## Problem

Run D of [tenth-size.md](tenth-size.md) moved 325 leases without a fault, although the log core has its own thread and socket. Its records show why.

| Evidence | Reading |
| --- | --- |
| Each host's one-thread tunnel ran or waited for a core 90 to 100% of the time; no UDP drops; 2% loss | A long queue without priorities, outside the processes |
| The first recorded `cpu_saturated` is at 127 s, after 255 such moves | The processing delay, which timeouts allowed for, stayed low. The wait was in the network |
| Moves came in bursts of one host at a time: first `degraded_link`, then `lease_expired` | Each holder compared its own queue with older reports of the others |
| Per second, from 120 to 140 s: heartbeats and replies 25,000 to 76,000; lease requests and notices 300 to 32,000; handshakes 143 to 1,660; appends 24,000 to 14,500 | The reactions outgrew the work |

So every mechanism took a shared queue for a fault of one peer.

## Reproduction

`vmesh-sim --shared-bottleneck` makes six hosts of two nodes. 300 polling viewers load each to 80% in packets, CPU time or both; 900 come for 70 s, and a cabinet is lost. Twelve seeds, before any fix:

| Limit | Seeds | Leases that left running nodes, per seed | Peer packets over those at 80% | Viewers playing 15 s afterwards |
| --- | --- | --- | --- | --- |
| Packets | 4 | 0 to 21; and 14 to 99 abandoned by holders, mostly without a successor | **2.7 to 3.1** | **0 to 25 of 300** |
| Both | 7 | 9 to 39 | 0.8 | Three seeds had not recovered |
| CPU | 1 | 0 | 0.8 | All |

With a packet limit the collapse outlasts its viewers: peers alone fill the queues. In a first version, whose channels all had one phase, it began at 80% without any surge.

## Decision

Links measure a *congestion delay*: the queueing delay that over two thirds of a process's links share. One slow peer leaves it at 0, so a degraded link still moves its leases, and a dead cabinet on a healthy network fails over as before.
The rules are in the [link's](../src/protocol/link/README.md#under-load) and the [log's](../src/protocol/log/README.md#congestion) manuals. Leases only time takeovers, so the Spin model, which has none, is unchanged.

| Option | Verdict |
| --- | --- |
| A token bucket per kind of retry | Used only for handshakes. A bucket that covers a cabinet loss is too large for a full queue, and it does not stop the expiry that causes the retries |
| A lease that allows for its own link's round trip | It cannot tell a degraded link from a congested fleet |
| Only the replica's congestion counts | Leases moved in 10 of 11 seeds. Hosts' queues differ tenfold at any moment |
| The higher of both ends counts | No rendition moved, but 11 of 600 `--degraded-link` seeds missed P9, against 1 before |
| The holder's counts once the replica's exceeds 25 ms | Chosen. Leases moved in 5 of 11 seeds, mostly because a holder gave up before its replicas would; it now waits twice as long |

With the overload manager and the spacing of barriers, the same twelve seeds give:

| Check | Result |
| --- | --- |
| Leases that left running nodes | None in any seed |
| Peer packets over those at 80% | 0.74 to 0.94. 1.11 in the seed that limits only CPU time, [until it was fixed](#a-receiver-without-cpu-time) |
| 99% of the viewers play within 15 s | **Six seeds miss it**, with 94 to 98%. Probably refused viewers that obey `Retry-After`; not traced |

The congestion rules alone left 1.85 times the packets under a packet limit, all of it read barriers.

**The price.** Above 50 ms of congestion, a failover takes twice the excess longer; in the simulator's overloads it took 2 to 5 s. On a healthy network it is unchanged: a p99 of 881 to 894 ms by phase, as in [lease-intervals.md](lease-intervals.md).
And a holder whose link alone is slow leaves it later, since it first presumes that its replicas share the queue, and no longer floods it with heartbeats.
2 of 400 `--degraded-link` seeds miss P9 (221 and 299), against 1 of 600 before.

## A rate limit on all links

`ingest/shared_rate_limit_moves_leases` limits every link to a third of its demand at once. Each row includes those above it.

| Change | Moves, by run |
| --- | --- |
| None | 17 to 30 |
| Congestion from round trips | 15, 10, 8 |
| A send time in each packet. Acknowledgements wait behind the peer's own burst, so one node saw no round trip for 1.9 s | 5, 6, 5 |
| A move waits for the replicas' reports | 6, 5, 8, now for 2 s without a commit, or `no_progress` |
| Neither timeout applies while the replicas are congested | 0 in 6 |
| A shorter wait: only a congested holder presumes that its peers are too | 2, 1, 3, 3, 3, 0 |
| Silence on a busy link waits for a report as well | 0 in 20; then 5, when one holder gave up just before it measured the queue |
| A holder waits longer after a jump of any round trip | 0 in 9 |

**Wrong guess:** that packets trickle through such a limit, so that the delay shows as it grows. The kernel passes a batch of 64 KB whole, and then nothing for 650 ms. The first sign is silence.

## What the simulator missed

With all of that, `overload_shared_packets` on real processes still collapsed, with 53 moves. The measured congestion *fell* from 0.37 to 0.1 s while the queues stayed full, and parity rose from 0 to 1,900 packets/s.

- The simulator's queues drain now and then. These never did, so each of 470 new links took the queue for its path.
- Links within a cabinet had no queue, and outvoted the others.
- A link's sample decayed between packets, so heavy loss looked like a short queue.

With those three fixed, and nothing else changed, one run each on three cores:

| `overload_shared_packets` | Before | After | Limit |
| --- | --- | --- | --- |
| Moves outside the cabinet loss | 53 | **0** | 0 |
| Peer packets at the peak, per second | 9,863 | 3,115 | |
| Lowest audience, % of the highest | 0.3 | 80 | 90 |
| Rebuffering, % | 82 | 14 | 1 |
| Acknowledgement p99, s | 35.8 | 2.6 | 0.75 |

A single peak with a half-life of 2 s was also wrong: one stall of 200 ms counted for almost 5 s. Only what a 3 s mean confirms now lasts.

## A receiver without CPU time

A tenth of the full size on hosts of four cores had no queue in the network. Its delivery threads waited 13 times as long as they ran, and links sent 70,000 repairs and 21,000 probes a second for 600 lost packets.
The loss timeout used the round trip alone, which by design excludes the wait for a thread. It now adds twice both ends' processing delay, and repeats one packet instead of 48. In the seed that limits only CPU time, delivery cores then sent 3 repairs a second instead of 160 to 250, and peers 0.74 times their packets at 80%, instead of 1.11.
That comparison also includes a change of the relays' retries. The run on real hosts was not repeated before this was written.

## Catch-up after a long outage

F4 of [promise-check-two-cores.md](promise-check-two-cores.md) had 32 MiB queued for one peer. Two loops can do that. A lagging replica asked for the same 2 MiB again every 300 ms, while the reply was still queued.
And its refusal of the first repeated record made the writer send all uncommitted records again, up to 8 MiB, behind the previous copy. `LaggingReplicaIsSentEachLargeBacklogRarely` guards both.
F4's command then passed once, with no idle CPU time and no full queue. It had also passed alone before, so this does not prove that these loops were its cause.

## Packets on a healthy network

`vmesh_peer_packet_causes_total` counts them. Twelve simulated nodes at 1% loss, with six channels and 300 viewers, per second:

| Cause | Before | Acknowledgements of protected messages wait 250 ms |
| --- | --- | --- |
| Shards | 1,481 | 1,467 |
| Datagrams | 290 | 295 |
| Parity | 1,128 | 1,119 |
| Bare acknowledgements | 443 | 134 |
| Repairs and probes | 16 | 9 |
| All | 3,358 | 3,023 |

Where jitter reorders packets, each duplicate that overtakes its original also causes an acknowledgement: 900 a second before. Idle associations cost nothing, since links have no keepalives. The 2,700 empty messages a second of run C were the uplink's probes.

Then one channel with the default ladder, by `ChannelMeasurement.*OnePercentLoss`, over 4,000 segments:

| No parity above this slack, for frames; for chunks | Packets/s | Segment delay p99; p99.9, ms |
| --- | --- | --- |
| Always parity | 203 | 199; 204 |
| Never; 300 ms | 193 | 201; 267 |
| Never; 60 ms | 189 | 200; 206 |
| **300 ms; 60 ms** | 184 | 200; 204 |
| 150 ms; 60 ms | 182 | 201; 262 |
| 60 ms; 0 | 179 | 199; 204 |

The p99.9 is four segments, or one loss. What remains is mostly the 12 rounds per segment of the [batch schedule](batch-schedule.md), at 12 packets each before parity.

## Not done

- A node cannot tell that its own viewers fill its uplink from a degraded link. If its replicas show no queue at all, its leases move.
- Loss without a queue, as at a policer that all nodes share, does not count as congestion.
- The rate controller still fills a long queue with its window of 192 KiB.
- Primaries and frame sources do not leave a persistently slow host; only standbys are ranked by it.

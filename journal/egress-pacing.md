# Pacing and overload on a full uplink

## Problem

Viewers of a live edge fetch together, and the node wrote every response at once. The uplink's queue then held
seconds of video ahead of joins, heartbeats and appends ([fault-testing.md](fault-testing.md)).

All runs below use one FIFO queue per 30 Mbit/s uplink, a ladder of 400 to 50 kbit/s, and a machine that other work kept
at a load average of 50 to 150. Each cell is one run. Rows are cumulative.

| Change | `uplink_overload` (460%) | `overload_cabinet_loss` | `uplink_cabinet_loss` (60%) | `uneven_cabinets` (67%) |
| --- | --- | --- | --- | --- |
| Baseline | 580 violations, 40% rebuffering, 5 lease moves, startup p99 9.1 s | | 30 violations, 14 moves | |
| Pacing, token, refusals count as demand, even backups | 0, 0.03%, no move, 3.8 s | 5 violations, 5.9% | 2 (P15), 1 move | |
| 8 s average, delayed refusals, 3% for rewind | 0, 0.10%, 5.2 s | 0, 0.34% | 0 | 5 (P15, P14) |
| Saturation at 4 s of delay or 8 s without draining | 0, 0.03%, 5.8 s; again 0, 0.11%, 5.8 s | | | 1 (P14) |
| A connection's first segment is urgent | 0, 0.58%, 1.7 s | 0, 0.56% | | 0 |
| Rewind returns early | 0, 0.84%, 1.9 s | 1 (P10, see below), 0.81% | | |
| The first two segments are urgent | 0, 0.04%, 3.4 s | 0, 0.24% | | |

The changes within a row were not measured separately.

## The scheduler

One token bucket per node runs at 94% of the uplink, and peer traffic is charged to it. A worker reserves 2 ms at a
time, so it takes the lock about 500 times a second, and workers are served in order. The other orders were only reasoned about:

| Order | Verdict |
| --- | --- |
| Kernel pacing per socket, or `fq` | Cannot bound the sum, or needs root and a queue discipline that this kernel lacks |
| Round-robin over connections | Everyone finishes at the end of the burst, which doubles the mean delay, and a cold channel waits for a hot one |
| Earliest deadline, from each connection's estimated buffer | Best for rebuffering. But whoever follows the live edge has the most buffer and is always last, on cold channels too, and the estimate is lost with each new connection |
| Round-robin over segments, arrival order within one (chosen) | Needs no estimate. Viewers that are behind ask for other segments than the crowd, and so get their own turns |

A player gives up after about 1 s without a byte, and at 60% the last viewer waits 1.2 s. Every waiter therefore gets 256
bytes per 400 ms.

**Wrong guess:** joining viewers would be served quickly, because they ask for an older segment. In a surge they all ask for the same
one, and a trace showed first segments taking up to 7 s. An urgent queue for first segments fixed that, but those viewers then started and
stalled on their second. Two urgent segments trade 1.5 s of startup at p99 for almost no rebuffering. The queue also serves a probe's hedged request early, so the probes' delay understates that of the last viewer.

**Cost on an unlimited uplink.** `tools/delivery_benchmark.py http https playlist --runs 1 --seconds 2`, three alternating runs, as a ratio to
nginx in the same run. The machine was busy, and no difference exceeds the noise.

| | HTTP | HTTPS | Playlists |
| --- | --- | --- | --- |
| Before | 0.98, 1.07, 1.02 | 2.99, 1.93, 2.17 | 1.37, 1.31, 1.14 |
| After | 0.95, 0.98, 1.01 | 2.92, 2.08, 2.05 | 1.41, 1.14, 1.39 |

[viewer-thread-scheduling.md](viewer-thread-scheduling.md) continues with threads that are slower than the uplink.

## Admission with a paced uplink

- **The meter cannot show overload any more**, since pacing caps it near the threshold. Queue delay alone is no substitute: each
  viewer has one request outstanding, so a demand of 135% gives a steady 2.7 s, which is also what a harmless failover reaches once. The
  second signal is a queue that never drains.
- **Strict admission would stop shedding.** A node that refuses before it is full never withdraws a rendition, and serves about 1,000
  viewers instead of 2,400. Refused joins therefore count as demand. Uncapped, that term needs about 8 s to decay, which broke P15's 15 s.
- **Wrong guess: P15 failed at 60% because viewers spread unevenly.** The timeline showed shedding 7 s after the loss. That is when the
  lost node's blocking reloads time out, and their viewers fetch 3 or 4 segments each. The peak is real but finite, so shedding now follows an 8 s
  average. Backups were also drawn per cabinet, which overloads small cabinets; they are now drawn per node.
- **Refusals are traffic.** Clients that retry every 200 ms drew 13,000 refusals a second, and video fell from 135 to 90 Mbit/s.
  Holding each for 600 ms, which is below a player's timeout, gives 3,200 a second and 128 Mbit/s.
- **Rewind was all or nothing.** A client retried through 3.9 s of 503 and then drew a dead node, which P3 counts. Shed rewind now keeps 3%.
- **Rewind returned last.** In `full_bitrate_overload` it stayed refused for 12 s at a third of the uplink. Its viewers then all refilled 30 s of buffer, one
  node shed again, and P15 failed. Rewind is now refused only while the uplink is above 70%.

## The token

The contract has every node serve direct requests, so a client can always skip the join, and a signed token would protect nothing. A token per
viewer would also make playlist URLs uncacheable. The token is thus a constant per channel. It only tells a second join from a first one.
Such a join reserves nothing on a busy node: players repeat it every few seconds, and those reservations would block new viewers.

## Startup times

A temporary trace in the load generator printed the requests of every start over 1.5 s, in `surge_flap` and `cluster_power_loss`.

| Cause | Time | Action |
| --- | --- | --- |
| The viewer starts during a blackout | The rest of it, plus up to 1 s | None |
| The viewer draws a silent node. With `per_request` routing it returns to that node | 1 to 1.2 s for each attempt | None: that is the client's timeout |
| A 120 kbit/s downlink fetches a 400 kbit/s segment | 6.8 s | None; such groups are not scored |
| A polling viewer arrives just before the first segment is saved, and gets an empty playlist | 2.07 s | The node holds an empty playlist for 400 ms |

## Other findings

- A node with `storage_limit_mib` of 64 or less refused to start, since the default reserve was 64 MiB. `small_disks` found it. The defaults now scale.
- **A harness defect reset about 1 in 200,000 joins** (P10, in two runs of `overload_cabinet_loss`). The client saw `ECONNRESET`, but the kernel counted no
  abort by the server. It did count reordering, and 444,784 passive opens for 429,172 active ones: any CPU may run the token bucket, so a handshake's last
  packet and the request were received on two CPUs at once. With receive packet steering on the loopback interface, 470,000 connections had no reordering and no such reset.
- **Fixed in [relay-overload.md](relay-overload.md):** a run whose overload ended 2 s before the load did, with a drain of 2 s, had 50 violations; the ten listed were of P7. The source was still withdrawn, so no probe
  had fetched those segments. A probe could fetch them by number, since only the playlist is refused.
- **Fixed there too:** `cpu_overload` once had a startup p99 of 2,054 ms, from two polling viewers, against its limit of 2,000. A traced run had no such start.
- **Not reproduced:** acknowledgements that stalled for 3.2 s with one full replica disk. 31 such faults caused no violation: on every node in
  turn, for 1.5 to 25 s, at 6 Mbit/s, and once on a real disk. In the four runs examined, no acknowledgement took over 76 ms. With one replica full, each commit waits
  for the slower of the other two disks, so one slow sync on a shared disk would explain it.

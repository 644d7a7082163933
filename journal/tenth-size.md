# A tenth of the fleet, before and after the first changes

## Questions for real hosts

One 32-core machine cannot run 240 nodes with 300 channels at 30 frames/s and 118,000 viewers, and it has no real network between them.

1. Does `vmesh-bench fleet` start, load and check a fleet on real hosts? A run at full size costs twenty times as much, so its faults should show here.
2. What do the two cores, the cheap channel and the new relay protocol gain in `tenth_size`, against release 0.4.0 on the same hosts, and what binds next?

## Method

`scenarios/tenth_size.json`: 240 node processes in 24 cabinets, one cabinet per VM of 6 cores, and two generator VMs of 4 cores. Between servers: MTU 1,500, a 30 ms round trip, 10 ms of jitter and 1% loss.
300 channels at 30 frames/s and 1/250 of the bitrate, with timer encoders. 30,000 Zipf viewers, then 88,000 more on one channel in 30 s, then three cabinet losses. Viewers run on the servers.

Each column is **one run**. The first three had different VMs, so the plan to use the same hosts was not kept; the last two shared theirs. A node had 0.6 cores, and each VM's packets pass through a one-thread tunnel.

## Results

| | A: 0.4.0 | B: two cores, transport, subscriptions, renewals (a36b7c1) | C: also batches and the control plane (b735a73) | D: C with a region per cabinet |
| --- | --- | --- | --- | --- |
| Outcome | Collapses from 60,000 viewers, before any fault | Carries 118,000 | Carries 118,000 | **Collapses after the second loss** |
| Packets/s at 10 to 20 s, with probes only | 216,000 | 86,000 | 62,000 | 62,000 |
| Median host busy then | 65% | 42% | 37% | 43% |
| Packets/s at 29,000 viewers | 321,000 | 186,000 | 155,000 | 152,000 |
| Segment delay p99 then, ms | 648 | 325 | 411 | 309 |
| Failover delay p99; maximum, ms | Never | 1,191; 2,554 | **951; 1,533** | Never |
| Segment delay p99 of the run, ms; goal 300 | | 759 | 828 | |
| Startup p99, ms; goal 1,000 | 11,276 | 1,134 | 1,180 | 1,753 |
| Rebuffering; refusals | 67%; 93% | 0.001%; 0.01% | 0.0004%; 0 | 31%; 53% |
| Moves without a fault | 1,142 | 0 | 0 | 325 |
| Violations | 18,196 | 22 P17, 201 P14 | 2 P13, 410 P14 | 7,728 |
| Most peers of a node for one channel | | | 49 | 89 |

None of the four passes. No run violated a safety rule, except that A and D have P3 and P7 reports, which were not examined; in a collapse they can be fetches that failed and frames listed late.
A and B were also invalid as runs, for two faults of the tool that they exposed: in A, half of the hosts could not resolve a fault's target from a collapsed node, and in B the generator counted its own closing of connections as lateness.

**C is kinder than it looks.** Its second loss drew the cabinet of the first again, which held no primary by then. So it has two losses with takeovers, not three. The scenario should exclude earlier targets.

## Where the time goes in C

The peak lasts from 81 to 165 s.

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 240 | 3,132 | 3,432 | 4,179 | 4,403 |  |
| A channel is created | 300 | 576 | 975 | 1,517 | 1,848 |  |
| Last chunk appended | 15,158 | 62 | 95 | 178 | 425 | 51 |
| Synced by a second replica | 15,158 | 89 | 134 | 259 | 950 | 68 |
| Cached at the probe's host | 15,158 | 202 | 290 | 760 | 1,509 | 174 |
| **At the probe** | 75,738 | 211 | 311 | 828 | 1,621 | 174 |
| The same at the peak | 33,138 | 229 | 348 | 1,079 | 1,621 | 174 |
| primary#0: takeover | 52 | 905 | 1,075 | 1,127 | 1,127 | 678 |
| primary#0: failover delay | 716 | 299 | 506 | 891 | 987 | 816 |
| replica#0: failover delay | 254 | 317 | 508 | 697 | 821 | 816 |
| any#0: takeover | 44 | 976 | 1,266 | 1,306 | 1,306 | 678 |
| any#0: failover delay | 719 | 281 | 483 | 923 | 1,533 | 816 |
| **Failover delay** | 1,689 | 295 | 502 | 898 | 1,533 | 816 |
| The same without those that lost only a relay | 811 | 328 | 601 | 951 | 1,533 | 816 |
| Lost ingest | 100 | 298 | 867 | 1,456 | 1,533 |  |
| Lost ingest+primary | 4 | 260 | 750 | 750 | 750 |  |
| Lost ingest+replica | 16 | 522 | 786 | 916 | 916 |  |
| Lost primary | 39 | 512 | 891 | 975 | 975 |  |
| Lost primary+probe | 1 | 790 | 790 | 790 | 790 |  |
| Lost probe | 35 | 480 | 570 | 611 | 611 |  |
| Lost relay | 878 | 268 | 402 | 518 | 618 |  |
| Lost replica | 389 | 324 | 540 | 697 | 821 |  |
| Lost replica+primary | 52 | 492 | 893 | 923 | 923 |  |
| Lost replica+probe | 3 | 476 | 980 | 980 | 980 |  |
| Lost standby | 172 | 286 | 383 | 481 | 507 |  |
| A viewer's startup | 131,070 | 352 | 638 | 1,180 | 5,419 |  |
| A viewer's join request | 131,826 | 145 | 267 | 513 | 1,027 |  |
| A viewer's playlist request | 4,182,251 | 198 | 397 | 664 | 1,068 |  |
| A viewer's blocking_reload request | 2,031,485 | 215 | 283 | 503 | 6,225 |  |
| A viewer's segment request | 6,593,252 | 2.98 | 60 | 169 | 1,134 |  |
| A viewer's steering request | 2,477,737 | 47 | 85 | 360 | 4,107 |  |

Stages count from when a segment's last frame was due, outside faults. The limits count 16 ms of encoding and 17.5 ms per one-way trip: 2 to the append, 3 to the sync, 9 to the probe. After a failure, the default lease of 660 ms and 8 trips.

| The 132 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| node vmesh-delivery | 18 | 14 | 64 | 142,691 | 0.17 |
| tunnel | 14 | 10 | 5.06 | 54,742 | 0.88 |
| node main | 14 | 10 | 32 | 93,591 | 0.25 |
| node vmesh-http | 9.15 | 6.94 | 66 | 128,024 | 0.04 |
| vmesh-load | 8.50 | 6.44 | 1.98 | 49,753 | 0.65 |
| node vmesh-wal | 2.78 | 2.11 | 16 | 47,539 | 0.03 |
| node vmesh | 2.04 | 1.55 | 13 | 27,557 | 0.03 |
| node vmesh-encoder | 1.48 | 1.12 | 22 | 26,840 | 0.02 |
| vmesh-bench | 0.87 | 0.66 | 1.63 | 2,880 | 0.04 |
| controller | 0.66 | 0.50 | 1.04 | 3,919 | 0.11 |
| node vmesh-handshake | 0.45 | 0.34 | 1.85 | 1,745 | 0.08 |
| etcd | 0.32 | 0.25 | 1.95 | 5,533 | 0.05 |
| node vmesh-tls | 0.01 | 0.01 | 0.07 | 127 | 0.00 |
| The kernel's own work, and other processes | 21 | 16 |  |  |  |
| Withheld by the hypervisor | 4.73 | 3.58 |  |  |  |
| Idle while a disk was busy | 5.94 | 4.50 |  |  |  |
| Idle | 29 | 22 |  |  |  |

| The 12 cores of the busiest 10%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| node vmesh-delivery | 1.78 | 15 | 13 | 6,486 | 0.15 |
| node main | 1.72 | 14 | 7.83 | 5,827 | 0.14 |
| tunnel | 1.14 | 9.49 | 0.63 | 3,291 | 0.68 |
| node vmesh-http | 1.03 | 8.57 | 15 | 7,663 | 0.04 |
| vmesh-load | 0.96 | 7.99 | 0.21 | 3,147 | 0.55 |
| node vmesh-wal | 0.30 | 2.50 | 3.80 | 2,986 | 0.02 |
| node vmesh | 0.29 | 2.40 | 3.56 | 2,414 | 0.01 |
| node vmesh-encoder | 0.21 | 1.75 | 7.64 | 2,464 | 0.01 |
| vmesh-bench | 0.11 | 0.95 | 0.39 | 220 | 0.05 |
| controller | 0.08 | 0.69 | 0.22 | 315 | 0.09 |
| node vmesh-handshake | 0.06 | 0.47 | 0.55 | 148 | 0.02 |
| node vmesh-tls | 0.00 | 0.01 | 0.02 | 11 | 0.00 |
| The kernel's own work, and other processes | 1.68 | 14 |  |  |  |
| Withheld by the hypervisor | 1.23 | 10 |  |  |  |
| Idle while a disk was busy | 0.44 | 3.66 |  |  |  |
| Idle | 0.96 | 8.00 |  |  |  |

| The 8 cores of generators, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| vmesh-load | 1.01 | 13 | 0.20 | 13,339 | 0.08 |
| tunnel | 0.81 | 10 | 0.11 | 8,522 | 0.46 |
| vmesh-bench | 0.17 | 2.07 | 0.09 | 632 | 0.04 |
| The kernel's own work, and other processes | 0.83 | 10 |  |  |  |
| Withheld by the hypervisor | 0.12 | 1.48 |  |  |  |
| Idle while a disk was busy | 0.00 | 0.00 |  |  |  |
| Idle | 5.05 | 63 |  |  |  |

| All nodes at the peak; counters per second | Value |
| --- | --- |
| `vmesh_peer_connections` | 26,768 |
| `vmesh_peer_dropped_messages_total` | 1,358 |
| `vmesh_peer_handshakes_total` | 122 |
| `vmesh_peer_lost_packets_total` | 1,603 |
| `vmesh_peer_received_bytes_total` | 116,910,661 |
| `vmesh_peer_sent_bytes_total` | 118,685,030 |
| `vmesh_peer_sent_messages_total{kind="config"}` | 150 |
| `vmesh_peer_sent_messages_total{kind="config_request"}` | 60 |
| `vmesh_peer_sent_messages_total{kind="control.probe"}` | 9.95 |
| `vmesh_peer_sent_messages_total{kind="control.report_request"}` | 219 |
| `vmesh_peer_sent_messages_total{kind="delivery.admit_reply"}` | 116 |
| `vmesh_peer_sent_messages_total{kind="delivery.admit_request"}` | 116 |
| `vmesh_peer_sent_messages_total{kind="delivery.barrier_reply"}` | 27,159 |
| `vmesh_peer_sent_messages_total{kind="delivery.barrier_request"}` | 26,932 |
| `vmesh_peer_sent_messages_total{kind="delivery.busy"}` | 9.55 |
| `vmesh_peer_sent_messages_total{kind="delivery.fetch_reply"}` | 294 |
| `vmesh_peer_sent_messages_total{kind="delivery.fetch_request"}` | 296 |
| `vmesh_peer_sent_messages_total{kind="delivery.notice"}` | 26,293 |
| `vmesh_peer_sent_messages_total{kind="delivery.push"}` | 8,038 |
| `vmesh_peer_sent_messages_total{kind="delivery.subscribe"}` | 4,492 |
| `vmesh_peer_sent_messages_total{kind="delivery.variant_list"}` | 116 |
| `vmesh_peer_sent_messages_total{kind="empty"}` | 2,685 |
| `vmesh_peer_sent_messages_total{kind="log.append_reply"}` | 24,269 |
| `vmesh_peer_sent_messages_total{kind="log.append_request"}` | 25,119 |
| `vmesh_peer_sent_messages_total{kind="log.backfill_reply"}` | 38 |
| `vmesh_peer_sent_messages_total{kind="log.backfill_request"}` | 38 |
| `vmesh_peer_sent_messages_total{kind="log.copy_reply"}` | 13 |
| `vmesh_peer_sent_messages_total{kind="log.copy_request"}` | 13 |
| `vmesh_peer_sent_messages_total{kind="log.heartbeat"}` | 12,398 |
| `vmesh_peer_sent_messages_total{kind="log.heartbeat_reply"}` | 9,975 |
| `vmesh_peer_sent_messages_total{kind="log.lease_reply"}` | 38 |
| `vmesh_peer_sent_messages_total{kind="log.lease_request"}` | 7.90 |
| `vmesh_peer_sent_messages_total{kind="log.peer_status"}` | 1,007 |
| `vmesh_peer_sent_messages_total{kind="log.read_reply"}` | 1,201 |
| `vmesh_peer_sent_messages_total{kind="log.read_request"}` | 571 |
| `vmesh_peer_sent_messages_total{kind="log.reconcile_reply"}` | 11 |
| `vmesh_peer_sent_messages_total{kind="log.reconcile_request"}` | 11 |
| `vmesh_peer_sent_messages_total{kind="log.standby_checkpoint"}` | 1,258 |
| `vmesh_peer_sent_messages_total{kind="log.standby_status"}` | 1,214 |
| `vmesh_peer_sent_messages_total{kind="log.status_reply"}` | 711 |
| `vmesh_peer_sent_messages_total{kind="log.status_request"}` | 727 |
| `vmesh_peer_sent_messages_total{kind="log.sync_notice"}` | 8,850 |
| `vmesh_peer_sent_messages_total{kind="revocations"}` | 8.84 |
| `vmesh_peer_sent_packets_total` | 264,952 |
| `vmesh_primaries` | 1,200 |
| `vmesh_replicas` | 881 |
| `vmesh_subscribed_renditions` | 19,618 |
| `vmesh_viewer_bytes_total` | 254,202,665 |
| `vmesh_viewer_connections` | 236,143 |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 15 | 3.76 |
| More work: ingest on a host over 90% busy | 5.15 | 1.24 |
| More work: primary on a host over 90% busy | 5.80 | 1.26 |
| More work: the probe's node on a host over 90% busy | 0.13 | 0.34 |
| Slower machine: a replica with over 10% steal | 48 | 54 |
| Slower machine: ingest with over 10% steal | 17 | 19 |
| Slower machine: primary with over 10% steal | 20 | 21 |
| Slower machine: the probe's node with over 10% steal | 9.76 | 19 |
| Waiting: the longest stage is encode | 2.10 | 4.90 |
| Waiting: the longest stage is commit | 8.39 | 0.13 |
| Waiting: the longest stage is relay | 89 | 95 |
| Waiting: the longest stage is viewer_link | 0.70 | 0.34 |

| From, s | Viewers | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 288 | 0 | 0 | 166 | 234 | 0 | 30,870 | 0 | 21 | 48 |
| 10 | 0 | 922 | 0 | 0 | 174 | 248 | 0 | 62,411 | 0 | 37 | 69 |
| 20 | 3,099 | 7,467 | 25 | 0 | 181 | 288 | 0 | 98,461 | 0 | 50 | 78 |
| 30 | 17,158 | 23,992 | 42 | 0 | 196 | 351 | 0 | 143,376 | 0 | 62 | 85 |
| 40 | 29,102 | 33,022 | 20 | 0 | 206 | 411 | 0 | 155,154 | 0 | 67 | 86 |
| 50 | 34,367 | 40,818 | 28 | 0 | 210 | 426 | 0 | 157,644 | 0 | 68 | 89 |
| 60 | 60,671 | 72,783 | 75 | 0 | 214 | 407 | 0 | 183,634 | 0 | 73 | 88 |
| 70 | 90,082 | 101,704 | 402 | 0 | 227 | 457 | 0 | 201,982 | 0 | 75 | 90 |
| 80 | 115,035 | 122,895 | 2,017 | 0 | 219 | 442 | 0 | 214,750 | 0 | 74 | 89 |
| 90 | 118,000 | 118,829 | 8,959 | 0.00 | 229 | 545 | 52 | 225,568 | 0 | 76 | 90 |
| 100 | 118,000 | 119,587 | 1,694 | 0.00 | 227 | 399 | 0 | 221,450 | 0 | 75 | 88 |
| 110 | 118,000 | 119,675 | 781 | 0 | 221 | 481 | 0 | 223,460 | 0 | 76 | 91 |
| 120 | 118,000 | 119,572 | 582 | 0 | 223 | 495 | 0 | 222,217 | 0 | 75 | 90 |
| 130 | 118,000 | 119,747 | 160 | 0 | 226 | 448 | 0 | 220,363 | 0 | 75 | 90 |
| 140 | 118,000 | 118,958 | 10,313 | 0.00 | 224 | 528 | 44 | 230,812 | 0 | 76 | 90 |
| 150 | 118,000 | 119,601 | 3,350 | 0.00 | 231 | 480 | 0 | 229,868 | 0 | 76 | 91 |
| 160 | 118,000 | 117,236 | 23 | 0 | 289 | 1,399 | 0 | 225,979 | 0 | 77 | 89 |

## Reading it

- **Hosts are busy, and no longer with the log.** Log cores use 14 cores, where 0.4.0's protocol threads used 53. Delivery and viewer threads use 27 and wake 270,000 times a second for 120,000 requests. The tunnels and the kernel take 35.
- **The slowest segments wait in the relay stage** (89% of the slowest 1%). Delivery threads wait 64 cores' worth for 18 of running, at their lower priority. Slow hosts are not over-represented among them; hosts over 90% busy are, fourfold.
- **Barriers and notices are the largest traffic:** 54,000 and 26,000 messages a second, for 8,000 pushes. A notice is still sent per rendition and source.
- **The run's p99 includes its end.** The violations that the report lists, and a p99 of 1.4 s, fall at 165 s, when 235,000 connections close and all broadcasts end at once. Every earlier window with viewers has a p99 of 290 to 550 ms, which also misses the goal.
- **Wrong guess: regions would relieve the hosts.** In the simulator they cut a node's renditions from 245 to 65. Here they saved 2 to 4% of the packets before the faults, since a cabinet is one VM and its inner traffic is cheap.
  In the collapse, admission requests rose from 116 to 15,000 a second, subscriptions from 4,500 to 20,000, and handshakes fivefold. The trigger was not traced. D ran second on its VMs, with more steal (6.5% against 3.6%).
- **The feedback loops are still there.** Once the hosts saturate, load rises as service falls, as in 0.4.0, and leases move although they have their own thread. The margin is larger; the overload manager is what is missing. `region` therefore has no default yet.

## The 12-node reference, for comparison

`reference_network` with its 20 losses, one run each at the same time on 16 cores, beside a linter. Both pass, without a violation or a move outside a fault.

| ms | 0.4.0 | b735a73 |
| --- | --- | --- |
| Segment delay p99 | 175 | 189 |
| Failover delay p99; maximum | 865; 946 | 864; 914 |

This also settles a doubt from runs on three cores, where the failover p99 had reached 1.3 to 2.3 s just after a cabinet's restart: it does not with enough cores.

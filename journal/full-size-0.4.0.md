# Where the time goes at full size: release 0.4.0

The starting point of the redesign, measured on aeb2cc9 with temporary scripts. `vmesh-bench` has since taken over their job.

**The fleet starts and carries 3,000 channels. The surge then collapses it, for every channel, and it needs 45 s without any viewer to recover.** No wrong byte was seen.

**Method.** 2,400 node processes and 60 controllers in 60 cabinets, on 240 VMs of 7 cores; 12 more VMs of 4 cores ran broadcasters and probes. Between servers: MTU 1,500, a 30 ms round trip,
10 ms of jitter and 1% loss, also between the four VMs of one cabinet. 3,000 channels at 1/250 of the bitrate and 2 frames/s, with timer encoders and debug logs. Each channel has
`vmesh-bench`'s four probes, and its join and retained-segment request each second. Viewers are real HTTP connections; two thirds poll. Two runs, A and B, on the same VMs.

**What limits these figures.** A node had 0.7 cores, not 4. Each VM's packets pass through a one-thread tunnel, which was 77% busy before any viewer, and 84 to 90% in the collapses: like a full uplink that ten nodes share.
The hypervisor withheld over 20% from 15 to 22 of the VMs. So the point of collapse belongs to these hosts; what the system does past it belongs to the system.
Only the checker's safety rules ran, on the probes' history. P1 and P2 were not audited, and viewers' bodies were compared for one channel in 60.

## The table

Times are in ms unless marked. Stages count from when a segment's last frame was due; they are from run A, 22 to 33 s, with probes only, for one channel in 20.

| Phase | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- |
| 2,400 nodes become ready (clean network), s | 2.6 | 3.1 | 3.6 | 3.9 | |
| A channel is created (clean network, 120 at a time), s | 1.8 | 5.5 | 9.6 | 13.2 | 0.05 |
| Last chunk appended | 69 | 114 | 200 | 893 | 51 |
| Synced by a second replica | 98 | 154 | 263 | 929 | 69 |
| In the first relay's cache | 197 | 276 | 476 | | 139 |
| **At the probe** (all 66,164 segments) | **250** | **362** | **563** | **1,855** | **175** |
| The same with 210,000 viewers (B) | 285 | 421 | 622 | 1,547 | 175 |
| Cabinet loss at 210,000 viewers (B): 185 takeovers | 740 | 807 | 1,183 | 1,383 | 680 |
| **Failover delay** there: 618 renditions that lost their primary, ingest or probe's node | **567** | **979** | **1,952** | **2,256** | **820** |
| Cabinet loss at 920,000 viewers (A) | Never | | | | 820 |

The limits count 17.5 ms per one-way trip and 16 ms of encoding: 2 trips to the append, 3 to the sync, 7 to a root relay and 2 more down the tree. After a failure, the 660 ms lease and 6 trips replace those 7.
All 3,000 creations took 69 s. At a tenth of the size on the impaired network they ran at 8 to 20 a second. No cabinet took over more than 5 of the 185 primaries.

| The 1,652 cores of 236 servers, in that window | Cores | Share |
| --- | --- | --- |
| Protocol threads, computing and in system calls: 2.8 million wakeups a second, at 173 µs | 482 | 29% |
| Sending: the tunnels; and the busy time of no sampled thread, probably the kernel's packet processing | 178; 266 | 27% |
| Write-ahead log threads; idle while a disk was busy | 25; 75 | 6% |
| Handshakes, viewer threads, encoders and other threads | 43 | 3% |
| Controllers and etcd | 12 | 1% |
| Withheld by the hypervisor | 102 | 6% |
| Idle | 469 | 28% |

A protocol thread ran for 20% of the time, and **waited for a core for another 22%**. Nodes sent 5.2 million packets a second, or 1,750 per channel with the benchmark's own requests, of 240 bytes on average. They held 213 peer associations each,
and opened and closed 46,000 subscriptions a second. **The machines are busy, with small messages.**

**Why the last were last.** Partly slow hosts. Of the slowest 1% of segments, 45 to 47% had their primary, ingest or probe on a VM with over 20% steal, against 14 to 21% of all segments.
Without those segments p99 is still 521 to 601 ms, so the rest is queueing everywhere, or slow replicas and relays, which I did not separate. 83 (A) and 207 (B) rendition leases moved in 30 s without a fault; 98% and 84% of them left such a VM.

## The collapse

| Seconds | Viewers | Requests served per second | Stalled | Leases acquired | Packets on the wire, millions per second |
| --- | --- | --- | --- | --- | --- |
| A: 60-70 | 465,000 | 546,000 | 0.01% | 141 | 4.0 |
| 70-80 | 759,000 | 801,000 | 0.1% | 785 | 4.4 |
| 80-90 | 920,000 | 659,000 | 2% | 3,699 | 4.7 |
| 90-100, a cabinet is lost | 917,000 | **11,000** | 55% | 2,768 | 4.7 |
| B: 50-60, a cabinet is lost | 210,000 | 207,000 | 0 | 296 | 3.7 |
| 70-80, 44,000 joins a second | 587,000 | **60,000** | 18% | 2,640 | 4.6 |
| 80-90 | 963,000 | **4,400** | 98% | 5,954 | 4.8 |
| 100-110, all viewers have left | 0 | | | **6,766** | 4.7 |
| 120-130 | 0 | | | 910 | 4.4 |

- **Load rises as service falls.** In B, lease requests reached 9,400 a second, for 650 grants. From the second ramp to the end, 25,690 leases were acquired, 12,525 of them after the last viewer had left. Associations rose from 0.55 to 1.4 million.
- **Overload is not explicit.** Most failed joins timed out at the client after 1 s, or got 503 `unavailable`. `overloaded` was rare, and in the 20 s in which A collapsed, at most 102 nodes logged `cpu_saturated`.
- **One channel's viewers stopped all channels.** Over a tenth of all segments were more than 2 s late until 20 s after the last viewer left, and over 1% until 40 s after.
- **The surging channel failed first in B, and returned last.** It stalled for 70 s, from 5 s into the ramp, and its epochs reached 37. A VM with a node on its slot dropped 4,000 packets a second at a socket, while its handshakes rose.
  By the code, every node with a slow relay asks the three replicas directly; that is the likely cause, and I did not trace it.
- **Safety held, as far as it was checked.** All 1.38 million segments that probes recomputed were correct. In B, every source segment of 857,000 acknowledged frames arrived. No sampled segment had two bodies, and no playlist went backwards.
  A ended while collapsed, with six P4 reports: in each, a probe had fetched unlisted segments of a paused rendition by number, and missed one or two of them. Failed fetches would explain that, but it is not confirmed.

## The control plane

With all 3,000 channels off air, the 60 controllers used 10.6 cores, and etcd 1.3. A separate test had 60 clients poll one etcd on four cores, as controllers do, during 5 writes a second.
A scan of 5,400 keys took 18 ms of CPU. With 32,400 keys it took 93 ms, and 360 of 364 polls timed out.

## The long tail

Neither run had the 8 million viewers, whose tail makes every cabinet fetch almost every rendition. On 24 cabinets of 10 nodes with 300 channels (24 VMs of 6 cores), Zipf viewers doubled the median delay at 35,000.
They collapsed the cluster at 130,000: served requests fell from 100,000 a second to 17,000. The same VMs had served a surge of 90,000 on one channel, and a cabinet loss, with a failover p99 of 1,068 ms.
At the full bitrate, one node's share of that tail is 260 renditions. It took 0.48 to 0.69 cores of the protocol thread on a clean network, and **did not fit at 1% loss**: 0.88 to 1.0 cores, with 16 to 96% of the segments delivered.

## What follows from it

| Observation | Kind | Remedy |
| --- | --- | --- |
| 2.8 million wakeups and 5.2 million small packets a second, before any audience | Machines are busy | Give each channel less to do: one round of messages for the whole ladder, and renewals that ride with it |
| Viewers and leases share a thread and a queue | Waiting, for other work | A log core and a delivery core |
| Every cabinet fetches almost every rendition | More work than the audience needs | Delivery sets, and cheaper bytes |
| Load rises as service falls | Coordination | Bounded fan-in, budgets for retries, and one overload manager |
| Half of the slowest segments touch a slow host | The tail | Keep roles off such hosts |

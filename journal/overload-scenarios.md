# Overload on one machine

## The problem

The fleet collapsed under load at full size, and again at a tenth of it. Each such run costs hundreds of core-hours, and no scenario on one machine showed the same.
The existing overload scenarios lasted 20 to 35 s past capacity, gave each node its own cap, and checked only promises. None measured the audience against capacity, the peers' packets, or the time to full service.

## The scenarios

Each has a light load for 16 s, rises to about three times its capacity in 16 s, stays there for 62 s, and then has 36 s to recover. The cabinet of a primary loses power from 54 to 66 s.
A third of the viewers block on reloads, and two thirds poll. `docs/scenarios.md` defines the measures.

| `overload_` | The bottleneck | Why it is built so |
| --- | --- | --- |
| `uplink`, `priority` | 40 Mbit/s per node, which the node knows | Three times the capacity at the *lowest* bitrate, or ABR alone would absorb the surge |
| `shared_uplink` | 50 Mbit/s for three nodes | No node's own rate says that the uplink is full |
| `shared_packets` | 2,500 packets/s for six nodes, with a queue of 400 ms | The real hosts' tunnel. HTB's minimum packet size makes every packet cost a full one |
| `shared_cpu` | A quarter of a core for six nodes that each believe in four | The real hosts' cores |
| `viewer_cpu`, `handshakes` | 0.12 cores per node | Many long HTTP sessions; HTTPS sessions of 10 s |
| `relay_cpu` | 0.02 cores for one node's delivery thread | 21 more channels start, all of which it is asked to relay |
| `encoder_cpu` | 0.4 cores per node | 30 more broadcasts start beside 4, and try again after a refusal. At first their lowest renditions all fitted, so that none had to be refused; they now cost more |

**What failed.** A cap on every node's delivery thread, with viewers spread over all channels, never overloaded: ten nodes relayed 60 Mbit/s each on 0.013 cores.
A lower quota would add 100 ms of throttling per hop at any load, and more bytes did not fit on three cores. One measured node concentrates the load instead.
At the full bitrate its stand-ins saturated four cores while they repaired the lost cabinet, and moved 112 leases, which said nothing about the relay. At half the bitrate none moves.

The first count of peer packets read one node after the other with a timeout of 0.5 s. In a collapse it got no sample at all, and a missed node would have looked like *fewer* packets. It now divides by the time that the answers cover.

The played bitrate lags by the buffer, and the test player needs 18 s to climb four renditions. So the return of the bitrate is measured on fetches, and that climb is allowed for; refusals and withdrawals get no such allowance.

## Before the overload manager (fae409b)

One run each, on two to four cores of a machine with a load average of 100 to 140. Bold figures miss their goal.

| `overload_` | Offered; most playing; mean | Lowest audience, % | Rebuffering, % | Joins without an answer, % | Moves | Added acknowledgement p99, ms | Other channels' delay p99, s | Peer packets, % | Return, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Goal | | 90 | 1 | 0 | 0 | 250 | 1 | 110 | 15 | 0 |
| `uplink` | 2,500; 600; 554 | **89** | **2.1** | 0 | 0 | 110 | **1.3** | 91 | 10 | 0 |
| `shared_uplink` | 2,490; 639; 576 | **84** | **48** | **5** | **20** | **4,410** | **9.8** | 68 | **18** | **578** |
| `shared_packets` | 5,700; 1,654; 1 | **0** | **87** | **96** | **107** | **43,122** | **91** | **128** | **24** | **9,670** |
| `shared_cpu` | 21,600; 9,607; 1,191 | **6** | **79** | **96** | **22** | **3,119** | **Never** | **127** | **23** | **19,690** |
| `viewer_cpu` | 24,400; 9,011; 3,274 | **0** | **56** | **85** | 0 | **397** | **66** | 105 | **23** | **7,187** |
| `handshakes` | 3,800; 983; 549 | **34** | **4.0** | **84** | 0 | **564** | **5.3** | 98 | 4 | **1,326** |
| `relay_cpu` | 174; 30; 3 | **0** | **85** | **92** | 0 | 25 | 0.15 | **133** | **19** | **1,508** |
| `encoder_cpu` | 80; 80; 79 | 100 | 0.7 | 0 | **30** | **818** | **8.2** | **235** | **Over 35** | **314** |

No run had a wrong byte or number.

- **Only the bottleneck that a node is told about holds.** With its own uplink's rate, a node refuses in time. Every other resource ends in timeouts: 23,000 joins got `unavailable` and 27,000 timed out in `shared_packets`, and 100 got `overloaded`.
- **A loss turns a stable overload into a collapse.** `viewer_cpu` served 8,500 viewers steadily for 20 s. After the loss 80 played, and it stayed so for 30 s after the cabinet had returned.
- **The shared packet rate reproduces the real hosts:** peer packets rise by 28% while service falls to nothing, and 97 of its leases move *after* the viewers have left.
- **No broadcast is ever refused.** All 34 run, and those that were on air before lose renditions and do not get them back: the bitrate stays at 75%.

## With the overload manager, delivery sets and congestion control

One run each by a tester who wrote none of that code, at 96812b60, or at 4a2db677 where starred. The load average was 40 to 125. Later fixes of loss timeouts and of `Retry-After` are not in them.

| `overload_` | Offered; most playing; mean | Lowest audience, % | Rebuffering, % | Joins without an answer, % | Moves | Added acknowledgement p99, ms | Other channels' delay p99, s | Peer packets, % | Return, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `uplink` | 2,500; 651; 575 | **83** | **6.0** | **0.2** | 0 | 107 | **2.2** | 101 | 11 | 0 |
| `priority`\* | 2,500; 612; 557 | **83** | **5.2** | **0.2** | 0 | 80 | 0.5 | 101 | 15 | 0 |
| `shared_uplink`\* | 2,490; 544; 484 | **87** | **31** | **3.5** | 0 | **3,133** | **4.7** | 79 | 13 | **112** |
| `shared_packets` | 5,700; 1,970; 1,653 | **82** | **22** | **18** | 0 | **2,187** | **11** | 79 | 8 | **721** |
| `shared_cpu`\* | 21,600; 6,300; 5,771 | **83** | **2.2** | **8.4** | 0 | **405** | **3.4** | **111** | 14 | **196** |
| `viewer_cpu` | 24,400; 10,872; 9,268 | **81** | **1.3** | **3.5** | 0 | **320** | **3.5** | **114** | 2 | **70** |
| `handshakes` | 3,799; 1,790; 1,328 | **67** | **1.02** | **0.03** | 0 | 104 | **1.2** | 106 | 1 | 0 |
| `relay_cpu`, at 2eb81707 | 174; 52; 49 | **83** | **3.9** | **4.4** | 0 | 55 | 0.3 | **183** | 12 | **30** |
| `relay_cpu`\*, with 42% of its cores in the kernel or other work | 174; 51; 43 | **65** | **43** | **22** | **30** | **1,518** | **2.4** | **233** | **Over 35** | **314** |
| `encoder_cpu` | 80; 80; 80 | 100 | 0.2 | 0 | **6** | 22 | 0.5 | **124** | 6 | **1** |

**No scenario collapses, and none passes.** Apart from the disturbed relay run, whose cause was not separated from the machine's load, viewers move no lease and service returns in time. No run had a wrong byte or number.

- **The audience fills slowly, and then overshoots.** In five of the runs the lowest audience is at 42 or 43 s, still on the way up. In `uplink` it then grows while a fifth of the capacity is lost, and the restarted node takes 12 s to withdraw its renditions: 19% stall. That rebuffering is worse than before.
- **A shared link is still overfilled.** The links carry, but with seconds of queue, which acknowledgements share.
- **Fewer are admitted in places.** Offered 6,600, fae409b serves all of them in `shared_cpu` with 0.08% of rebuffering. At c730f840, `uplink_below_setting` with 900 more viewers played 242 against 299, and `cpu_quota_surge` 2,260 against 2,735.
- The share of late joins is an upper bound: one record has the longest duration of a second's refusals at a node.

### Found on the way

| Finding | State |
| --- | --- |
| A playing viewer that failed over got a join's `Retry-After` of up to 60 s on its playlist. 6 of 400 still stalled 35 s after the load | Fixed |
| In `shared_packets`, peers alone offered 15,000 packets/s to links of 10,000. Barriers rose from 140 to 2,200 a second while 30 viewers played, and parity from 0 to 3,000 | Fixed: 2,800 packets/s |
| 100 nodes with 50 channels on three cores: 20,000 streams opened for 200 renditions, and 10,000 repairs a second without any loss | Changed since, and not rerun. Wrong guesses: the probes' hedging sustains it (with a back-off, committed and removed, 14,500 streams and the same collapse), and it needs simultaneous starts (staggered ones collapse too) |
| An on-demand channel near its threshold of 40 viewers, whose ladder a failover had spread over three nodes, started 720p and 480p but not 360p. A join listed no lowest rendition, for up to 8 s (P10) | **Open**; seen once |
| The test clients did not resolve `../` in a redirect, and took a refusal of a rendition's next name as proof of that name | Faults of the tool; fixed |

### Other traffic

| Run | fae409b | After |
| --- | --- | --- |
| The CPU squeeze at a quarter of its size: bitrate; rebuffering; violations | 72%; 9%; 7 | 100%; 0; 0 (ca214d41) |
| Zapping at a third of its size, on three saturated cores: refused sessions; startup p99; segment delay p99 | 0.2%; 2.1 s; 713 ms | 3.4 to 3.8%; 1.0 s; 300 to 497 ms |

Fourteen histories ran on the new code at 1% loss, each with about six random faults, a surge, steering, rewind and priorities, and nine with on-demand channels. None violated a safety rule.
Eight were clean, and one had the open finding above. Four others shed without overload by the checker's estimate (P15), on a crowded machine. One of those, before the manager, also violated P29; in another, two renditions moved three times in a one-way partition (P18), which a rerun on a later build did not repeat.
The last ran on two saturated cores at cda5c99c and missed most deadlines; it passed on four at 4a2db677.
`node_share`, the reconnect storm and the cabinet loss at 70% were not run: the machine never had their cores free.

## The simulator's open seeds

At 06974555. The scripts in `tests/bugs/capacity/` run these, and need new seeds whenever the simulator's draws change: 38, 70, 221 and 299, which failed earlier, now pass.

| Profile | Seeds run | Failures |
| --- | --- | --- |
| `--degraded-link` | 1 to 400, and about 700 more | P9 in 639, 645, 653, 730 and 1069 |
| `--cpu-quota` | 101 to 400, and most below | P15 in 271 and 297; P18 in 93 |
| `--shared-bottleneck` | 1 to 12 | **All miss the return**: 225 to 285 of 300 viewers play after 15 s. About half did before `Retry-After` was spread further, which is the likely cause. Seed 5 also moves a lease, and seed 8 keeps only 84% of its audience |

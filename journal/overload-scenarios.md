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
| `encoder_cpu` | 0.4 cores per node | 30 more broadcasts start beside 4, and try again after a refusal |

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
| `encoder_cpu` | 80; 80; 80 | 100 | 0.1 | 0 | **84** | **431** | 0.8 | **241** | **Over 35** | **4** |

No run had a wrong byte or number.

- **Only the bottleneck that a node is told about holds.** With its own uplink's rate, a node refuses in time. Every other resource ends in timeouts: 23,000 joins got `unavailable` and 27,000 timed out in `shared_packets`, and 100 got `overloaded`.
- **A loss turns a stable overload into a collapse.** `viewer_cpu` served 8,500 viewers steadily for 20 s. After the loss 80 played, and it stayed so for 30 s after the cabinet had returned.
- **The shared packet rate reproduces the real hosts:** peer packets rise by 28% while service falls to nothing, and 97 of its leases move *after* the viewers have left.
- **No broadcast is ever refused.** All 34 run, and those that were on air before lose renditions and do not get them back: the bitrate stays at 88%.

# The first redesign against release 0.4.0, on a quiet machine

The entries on [the two cores](two-cores.md), [relayed bytes](relay-bytes.md) and [subscriptions](channel-subscriptions.md) were measured on a host with a load of 60 to 160.
This entry times all their changes together, with those of the cheap channel, where nothing else ran. The code is that of b735a73, and the other side is aeb2cc9.

## Method

32 vCPUs of an AMD EPYC VM, three alternating runs, at most 0.23 s of steal in any window. Each figure is a window of 6 s.
The load is a bare publisher and watcher without probes or verification, the same program for both sides. CPU time is the scheduler's, over all threads of all nodes.

| Row | Cluster | Step |
| --- | --- | --- |
| 48 kbit/s | 12 cabinets of 10 nodes on 12 cores | 30 channels, against the idle cluster |
| Subscription | The same, at 2 frames/s | 800 (cabinet, rendition) pairs watched at their relay. This includes the viewer's requests |
| 6 Mbit/s | 6 cabinets of 8 nodes on 8 cores | 10 channels |
| Relay | 20 origins, one relay on its own core, one edge | 32 ladders, 360 Mbit/s of payload in and out. Every run delivered every segment |

## Results

| | 0.4.0, runs 1 to 3 | New, runs 1 to 3 | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| 30 frames/s, cores | 0.123, 0.134, 0.137 | 0.028, 0.028, 0.031 | 0.21 | 0.05, met |
| Packets/s | 765, 778, 774 | 115, 112, 114 | 0.15 | 200, met |
| Wakeups/s | 1,758, 1,784, 1,776 | 366, 360, 366 | 0.21 | |
| 2 frames/s, cores | 0.078, 0.085, 0.090 | 0.026, 0.026, 0.026 | 0.30 | 0.03, met |
| Packets/s | 592, 578, 583 | 111, 106, 107 | 0.18 | 150, met |
| 6 Mbit/s, cores outside encoder threads | 0.157, 0.162, 0.174 | 0.060, 0.060, 0.061 | 0.37 | 0.06, missed by 1% |
| Subscription, cores | 0.00081, 0.00045, 0.00038 | 0.00043, 0.00049, 0.00051 | No gain | 0.0003, missed |
| Packets/s | 7.9, 7.7, 7.8 | 4.2, 4.2, 4.3 | 0.55 | 2, missed |
| Relay, CPU s/GB | 7.1, 7.7, 7.5 | 3.7, 4.1, 3.6 | 0.49 | 2.5, missed |
| Its delay p99, ms | 27, 26, 25 | 43, 58, 39 | **1.65** | |
| At 1% loss and 30 ms, CPU s/GB | 10.5, 10.8, 10.8 | 5.0, 5.8, 5.8 | 0.54 | 4, missed |
| Its delay p99, ms | 61, 65, 87 | 73, 76, 82 | 1.17 | |

This host is faster than the one on which the goals were set: 0.4.0 costs 0.13 cores here and cost 0.18 to 0.21 there. The ratios scale the 30 frames/s row to 0.04 on that host, and the 2 frames/s row to 0.036, which would miss its goal.
0.4.0's subscription row is the difference of two large, noisy sums.

## What it cost, and what stands in the way

- **A clean relay's delay rose by 17 ms at p99.** Cold renditions are now pushed late in their segment, and a busy delivery thread wakes at most once per millisecond. Either may be the cause; they were not separated.
- **A subscription still wakes 7 times a second,** against 9 before, so its CPU time did not fall although its packets halved. That count includes the viewer thread and the handoffs to it, for one blocking reload and one segment every 2 s.
- **The 30 and the 2 frames/s rows are now nearly equal.** What remains is the rounds per segment, not the frames.

## Again after the shorter batches of costly ladders

0258f2b fixed a late last segment with shorter batches for ladders that encode slowly. The rows above all have a light ladder of 0.058 cores, which that change does not touch.
So these runs, of f7dabeb, add the default ladder of 0.87 cores. Each cluster had 8 cores. 0.4.0's third run had 1 to 2.6 s of steal, and the others at most 0.2 s.

| Cores per channel | 0.4.0, runs 1 to 3 | New, runs 1 to 3 | Wakeups/s, old; new |
| --- | --- | --- | --- |
| 48 kbit/s, 30 frames/s | 0.130, 0.130, 0.134 | 0.027, 0.032, 0.031 | 1,684; 363 |
| 48 kbit/s, 2 frames/s | 0.087, 0.089, 0.096 | 0.023, 0.025, 0.029 | 936; 312 |
| 6 Mbit/s outside encoder threads, light ladder | 0.171, 0.177, 0.192 | 0.061, 0.060, 0.059 | 1,849; 482 |
| The same with the default ladder | 0.177, 0.185, 0.199 | **0.080, 0.081, 0.079** | 1,986; 836 |

**A light ladder flatters the new design:** its batches may be long because a replay is cheap. The default ladder has 73% more wakeups, and misses the goal of 0.06 by a third.
The same must hold at 48 kbit/s, which was not measured with the default ladder; `full_size` has that ladder.

# A tenth of the next target, on real hosts

## Questions

A miniature of `next_target` fits on one machine, with 15 channels. 3,000 live channels on 240 nodes do not.

1. What does a channel cost that is on air and runs no encoder?
2. Do the starts, the raid and a zone's loss keep the promises, with a failover delay p99 of 2 s?

The first run collapsed because cold channels started their ladders. With that fixed, and an idle ladder at half the packets, do the same hosts carry it?

## Method

`scenarios/tenth_next_target.json` with five nodes per host: 240 nodes on 48 VMs of six cores, the reference network, 1/250 of the bitrate and timer encoders. Each column is **one run** on its own VMs.

## Results

| | Goal | A: 12b8a9ec | B: 6c98f6f3 | C: 6c98f6f3 |
| --- | --- | --- | --- | --- |
| Generators; their cores | | 6; 24 | 6; 24 | 12; 36 |
| With 2,100 channels and their probes: packets/s; median host busy | | 385,000; 69% | 192,000; 42% | 199,000; 53% |
| On-demand ladders that started | 30 | 2,576 | 49 | 38 |
| Moves without a fault | 0 | 1,539 | 0 | 49 |
| A raid gets its ladder, s | 6 | Already running | 1.1 | 1.5 |
| Failover delay in the zone's loss: median; p99 | p99 2 s | 1.4 s; never | 0.55 s; 19 s | 0.43 s; 1.36 s |
| Longest wait of a live edge then, s | 4 | Never | 28 | 3.9 |
| Repair, s | 120 | Over 163 | 145 | 64 |
| Rebuffering; refused joins | | 31%; 74% | 7.5%; 0.4% | 0.05%; 0.3% |
| Violations | 0 | 57,734 | 38,465 | 11,327 |

- **A collapsed before the raid,** because [delay started ladders](next-target.md#delay-started-ladders-which-added-delay). Its P6 reports are for segments that viewers got and no probe did, so they could not be compared.
- **B's tail is one generator's.** That VM had 19% steal, and sent 9,200 packets a second where the other five sent 16,600. All 150 listed reports of P3, P7 and P9 name its channels.
  The checker called the run valid: it sees a generator that runs late, but not one whose packets queue.
- **C, with twice the generators, meets the goals for the zone's loss and the raid, but does not pass.** 9,631 acknowledgements took over 1 s, and live edges stalled 1,199 times, with a p99 of 8.5 s from 160 to 180 s. Their causes were not examined; the busiest host was at 90% throughout.
  The repair copied two minutes of segments at 1/250 of the bitrate. [The simulator's](next-target.md) is the figure for real sizes.

At this cost, the whole target would need about 3,200 cores.

## Where the time goes in C

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 240 | 2,717 | 2,957 | 3,139 | 3,964 |  |
| A channel is created | 3,000 | 702 | 1,008 | 1,605 | 2,463 |  |
| Last chunk appended | 2,222 | 60 | 120 | 309 | 1,107 | 51 |
| Synced by a second replica | 2,222 | 93 | 165 | 398 | 1,141 | 68 |
| Cached at the probe's host | 2,222 | 200 | 324 | 741 | 49,604 | 174 |
| **At the probe** | 106,449 | 207 | 333 | 596 | 13,471 | 174 |
| The same at the peak | 31,580 | 245 | 403 | 1,079 | 13,471 | 174 |
| zone#0: takeover | 1,587 | 1,002 | 1,275 | 1,521 | 2,051 | 678 |
| zone#0: failover delay | 2,796 | 433 | 856 | 1,348 | 2,848 | 816 |
| **Failover delay** | 2,796 | 433 | 856 | 1,348 | 2,848 | 816 |
| The same without those that lost only a relay | 2,677 | 436 | 863 | 1,356 | 2,848 | 816 |
| A channel is repaired, by its polls | 2,572 | 23,477 | 43,837 | 59,397 | 64,414 |  |
| A viewer's startup | 57,299 | 339 | 664 | 1,496 | 3,647 |  |
| A viewer's join request | 61,530 | 99 | 252 | 810 | 1,438 |  |
| A viewer's playlist request | 2,265,793 | 233 | 382 | 705 | 2,605 |  |
| A viewer's blocking_reload request | 1,086,419 | 247 | 513 | 1,090 | 6,873 |  |
| A viewer's segment request | 3,480,424 | 46 | 85 | 352 | 2,819 |  |
| A viewer's steering request | 1,104,784 | 46 | 101 | 4,027 | 4,107 |  |

| The 264 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| node main | 54 | 21 | 60 | 240,260 | 0.42 |
| tunnel | 25 | 9.35 | 6.12 | 114,046 | 0.73 |
| node vmesh-delivery | 17 | 6.59 | 62 | 116,443 | 0.15 |
| vmesh-load | 4.76 | 1.80 | 2.33 | 48,792 | 0.17 |
| node vmesh-wal | 4.57 | 1.73 | 23 | 90,312 | 0.04 |
| node vmesh-http | 4.01 | 1.52 | 33 | 63,414 | 0.04 |
| node vmesh | 3.90 | 1.47 | 21 | 60,956 | 0.08 |
| node vmesh-encoder | 2.39 | 0.90 | 19 | 43,371 | 0.02 |
| controller | 1.66 | 0.63 | 1.44 | 5,192 | 0.54 |
| node vmesh-handshake | 1.07 | 0.41 | 2.83 | 4,262 | 0.04 |
| etcd | 0.84 | 0.32 | 4.63 | 9,571 | 0.21 |
| vmesh-bench | 0.54 | 0.20 | 1.35 | 2,273 | 0.02 |
| node vmesh-tls | 0.00 | 0.00 | 0.05 | 108 | 0.01 |
| The kernel's own work, and other processes | 29 | 11 |  |  |  |
| Withheld by the hypervisor | 29 | 11 |  |  |  |
| Idle while a disk was busy | 13 | 4.99 |  |  |  |
| Idle | 73 | 28 |  |  |  |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 18 | 2.74 |
| More work: ingest on a host over 90% busy | 5.82 | 0.88 |
| More work: primary on a host over 90% busy | 11 | 0.92 |
| More work: the probe's node on a host over 90% busy | 0.94 | 0.29 |
| Slower machine: a replica with over 10% steal | 88 | 89 |
| Slower machine: ingest with over 10% steal | 51 | 53 |
| Slower machine: primary with over 10% steal | 57 | 54 |
| Slower machine: the probe's node with over 10% steal | 41 | 49 |
| Waiting: the longest stage is encode | 20 | 8.95 |
| Waiting: the longest stage is commit | 0 | 0.26 |
| Waiting: the longest stage is relay | 56 | 89 |
| Waiting: the longest stage is viewer_link | 24 | 1.84 |

# The whole fleet, with replicas that leave slow hosts

## Questions

[The last run](full-size-cheaper.md) had its tail on 20 slow hosts, and collapsed at twice the audience. A tenth of the fleet shows neither, so only the full size can answer:

1. Does [moving replicas off slow hosts](slow-hosts.md) remove the failover tail?
2. With the [budget for streams and the dropping of connection floods](audience-limit.md), does the doubled audience shed and recover?

After the first run's fixes:

3. Do joins, barriers and pushes that bypass slow hosts lower the surge's refusals, and does a popular channel's set now survive the overload?

The second run had slower hosts, so it cannot answer that. On the same hosts, with too few cores:

4. Is a tenth of the fleet better or worse with those fixes?

That tenth met every goal on four cores per host, on VMs that lost only 1% of their CPU. So:

5. Does `full_size` meet them on the goal's 1,000 cores, with the release's code?

## Runs at full size

**One run each, on different VMs,** laid out as [before](full-size-cheaper.md): 1/250 of the bitrate, timer encoders, plain HTTP. They do not compare the commits.

| | A: 28afedab | B: 97dedd3a | C: cc4ccfdc | Goal |
| --- | --- | --- | --- | --- |
| Scenario; cores | `full_size_overload`; 1,488 | The same | `full_size`; 996 | 1,000 |
| Steal at the peak | 9% | 13% | 9% | |
| Playing at the peak, of 1,183,000 | 96 to 98% | 48 to 68% | 38 to 66% | All |
| Failover delay: median; 90%; p99, s | 0.44; 1.4; 41 | 0.91; 28; 148 | 0.69; 2.0; 18.5 | p99 1 |
| Its maximum | Never | Never | 36 s | 2 s |
| Startup p99, s | 3.2 | 13.7 | 12.0 | 1 |
| Rebuffering; refused joins | 1.6%; 15% | 8.6%; 79% | 3.4%; 70% | 0.1%; none |
| Moves without a fault | 1,678 | 3,984 | 498 | 0 |
| Violations | 11,607 | 45,534 | 17,998 | 0 |
| Subscribed renditions per node | 52 | 93 | 78 | 50 |
| Doubled audience: lowest share playing; moves | 31%; 12,772 | 74%; 9,989 | | 90%; 0 |

Every violation was of P3, P7, P9, P10, P13, P15, P17, P23 or P24; no run reported differing bytes or a broken playlist. The highest fan-in was 128 in each. None returned to full service in the 35 s after the doubled audience.

1. **Evacuation does not remove the tail.** [Hosts are slow for 10 to 60 s](stalled-popular-channel.md), and it begins after 28.
2. **The doubled audience no longer ends in a full collapse, but it does not recover in time.**
3. **B cannot show what its fixes gain, and does not exclude a loss.** Before any viewer, its median host lost 16% of its CPU against A's 6%, and the unchanged `vmesh-bench` and `vmesh-load` used 21 to 25% more CPU time there. It was saturated before the surge's peak.

## A tenth, alternately on the same hosts

Two groups of 24 four-core servers and two generators ran `tenth_size_overload` three times each, and swapped the commits between runs. Steal was 0.9 to 1.5%.

| | 28afedab | cc4ccfdc |
| --- | --- | --- |
| Violations in the surge | 0, 0, 58 | 0, 0, 0 |
| Failover delay p99, ms | 916, 971, 1,057 | 914, 923, 946 |
| Segment delay p99, ms | 281, 268, 307 | 280, 285, 269 |
| Startup p99, ms | 705, 719, 1,203 | 763, 763, 859 |
| Doubled audience: moves; violations | 0, 31, 1; 5, 57, 33 | 0, 46, 0; 1, 109, 0 |

4. **No difference beyond the runs' spread.** Both carried all 238,000 viewers, so these hosts were not overloaded, and had no slow one. The fixes stay because their unit tests show the loops; their gain on real hosts is unproven.

**Wrong guess: that four cores per host are too few for a tenth.** The [earlier run](packets-between-hosts.md) with a failover p99 of 2.4 s had 8% of steal. The VMs matter more than any of these changes.

## What stands in the way

5. **On 996 cores the fleet is out of CPU.** With 293,000 viewers the median host is 68% busy, and with probes alone 44%. At the peak 10% is idle, 15% is the tunnel, 20% the kernel, 9% steal, and 8% the load generator and its recorder. The nodes have 36%.

A host of the full size is busier than one of the tenth with the same channels and viewers. A popular channel then spans up to 60 cabinets, and the VMs lost more CPU time; this run does not separate the two.
Refusals are not free: hosts sent as many packets for 444,000 viewers as run A's did for 1,150,000. Cheaper refusals, and fewer streams per node, come before the tail.

## Where the time goes, in run C

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 2,400 | 8,160 | 9,280 | 9,605 | 9,933 |  |
| A channel is created | 3,000 | 725 | 1,074 | 1,718 | 3,243 |  |
| Last chunk appended | 4,351 | 54 | 69 | 150 | 230 | 51 |
| Synced by a second replica | 4,351 | 77 | 95 | 179 | 252 | 68 |
| Cached at the probe's host | 4,351 | 176 | 214 | 311 | 484 | 174 |
| **At the probe** | 216,700 | 178 | 222 | 377 | 881 | 174 |
| primary#0: takeover | 168 | 1,032 | 1,318 | 1,658 | 2,204 | 678 |
| primary#0: failover delay | 1,371 | 564 | 1,094 | 2,956 | 10,650 | 816 |
| replica#0: takeover | 177 | 984 | 1,308 | 1,567 | 1,797 | 678 |
| replica#0: failover delay | 1,187 | 728 | 2,224 | 9,839 | 17,379 | 816 |
| any#0: takeover | 224 | 1,066 | 1,430 | 1,997 | 2,123 | 678 |
| any#0: failover delay | 1,019 | 872 | 4,103 | 28,562 | 36,487 | 816 |
| **Failover delay** | 3,577 | 688 | 2,019 | 18,533 | 36,487 | 816 |
| The same without those that lost only a relay | 2,373 | 704 | 2,205 | 18,533 | 34,140 | 816 |
| A viewer's startup | 969,207 | 987 | 4,107 | 11,966 | 57,195 |  |
| A viewer's join request | 5,469,268 | 183 | 1,007 | 1,355 | 4,625 |  |
| A viewer's playlist request | 28,296,643 | 859 | 2,095 | 2,933 | 6,103 |  |
| A viewer's blocking_reload request | 13,247,210 | 638 | 1,718 | 4,625 | 7,151 |  |
| A viewer's segment request | 44,839,623 | 72 | 283 | 1,027 | 12,952 |  |
| A viewer's steering request | 7,145,379 | 75 | 183 | 1,112 | 7,895 |  |

| The 861 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| tunnel | 127 | 15 | 57 | 523,443 | 0.96 |
| node main | 112 | 13 | 882 | 658,964 | 0.19 |
| node vmesh-delivery | 102 | 12 | 1,336 | 612,702 | 0.33 |
| vmesh-load | 55 | 6.43 | 32 | 567,418 | 0.54 |
| node vmesh-http | 49 | 5.73 | 1,686 | 744,839 | 0.05 |
| node vmesh | 13 | 1.51 | 331 | 218,773 | 0.03 |
| node vmesh-wal | 12 | 1.34 | 380 | 245,980 | 0.02 |
| node vmesh-encoder | 11 | 1.24 | 502 | 250,882 | 0.01 |
| node vmesh-handshake | 7.91 | 0.92 | 115 | 38,354 | 0.25 |
| vmesh-bench | 6.90 | 0.80 | 67 | 26,433 | 0.07 |
| controller | 5.65 | 0.66 | 25 | 17,607 | 0.42 |
| etcd | 0.29 | 0.03 | 3.26 | 3,471 | 0.11 |
| node vmesh-tls | 0.08 | 0.01 | 2.46 | 1,180 | 0.01 |
| node vmesh-thumbnail | 0.00 | 0.00 | 0.46 | 80 | 0.00 |
| The kernel's own work, and other processes | 173 | 20 |  |  |  |
| Withheld by the hypervisor | 80 | 9.33 |  |  |  |
| Idle while a disk was busy | 23 | 2.65 |  |  |  |
| Idle | 84 | 9.75 |  |  |  |

| The 96 cores of the busiest 10%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| tunnel | 14 | 14 | 7.01 | 42,310 | 1.03 |
| node main | 14 | 14 | 139 | 51,553 | 0.11 |
| node vmesh-delivery | 10 | 11 | 184 | 39,612 | 0.11 |
| vmesh-load | 6.60 | 6.90 | 4.04 | 48,489 | 0.48 |
| node vmesh-http | 4.92 | 5.15 | 235 | 51,051 | 0.04 |
| controller | 1.81 | 1.89 | 9.51 | 4,409 | 0.36 |
| node vmesh | 1.71 | 1.79 | 63 | 21,023 | 0.02 |
| node vmesh-wal | 1.33 | 1.40 | 63 | 20,489 | 0.03 |
| node vmesh-encoder | 1.31 | 1.37 | 87 | 23,305 | 0.01 |
| node vmesh-handshake | 0.99 | 1.04 | 23 | 3,617 | 0.02 |
| vmesh-bench | 0.98 | 1.03 | 13 | 2,912 | 0.04 |
| etcd | 0.55 | 0.58 | 8.99 | 3,651 | 0.16 |
| node vmesh-tls | 0.01 | 0.01 | 0.50 | 132 | 0.00 |
| node vmesh-thumbnail | 0.00 | 0.00 | 0.10 | 8.62 | 0 |
| The kernel's own work, and other processes | 20 | 20 |  |  |  |
| Withheld by the hypervisor | 11 | 12 |  |  |  |
| Idle while a disk was busy | 1.85 | 1.94 |  |  |  |
| Idle | 4.86 | 5.08 |  |  |  |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 8.03 | 1.25 |
| More work: ingest on a host over 90% busy | 3.88 | 0.53 |
| More work: primary on a host over 90% busy | 5.26 | 0.36 |
| More work: the probe's node on a host over 90% busy | 2.95 | 0.29 |
| Slower machine: a replica with over 10% steal | 32 | 21 |
| Slower machine: ingest with over 10% steal | 15 | 8.14 |
| Slower machine: primary with over 10% steal | 15 | 7.78 |
| Slower machine: the probe's node with over 10% steal | 11 | 7.76 |
| Waiting: the longest stage is encode | 27 | 3.48 |
| Waiting: the longest stage is commit | 0 | 0 |
| Waiting: the longest stage is relay | 8.22 | 93 |
| Waiting: the longest stage is viewer_link | 64 | 3.23 |

| From, s | Viewers | Playing | Bitrate, % | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest | Mean overload level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 2,874 | 0 | 0 | 162 | 228 | 0 | 425,016 | 0 | 27 | 70 | 0 |
| 10 | 0 | 0 | 0 | 9,223 | 0 | 0 | 169 | 302 | 0 | 712,844 | 0 | 44 | 77 | 0 |
| 20 | 31,473 | 23,277 | 100 | 72,414 | 2,027 | 0 | 176 | 462 | 0 | 1,115,010 | 0 | 56 | 87 | 0.00 |
| 30 | 173,266 | 159,389 | 100 | 239,426 | 3,709 | 0 | 190 | 377 | 0 | 1,859,555 | 0 | 67 | 91 | 0.01 |
| 40 | 293,370 | 287,343 | 100 | 333,712 | 1,703 | 0 | 192 | 378 | 0 | 2,116,619 | 0 | 68 | 90 | 0 |
| 50 | 346,491 | 322,734 | 100 | 382,815 | 70,339 | 0 | 197 | 463 | 0 | 2,178,133 | 0 | 70 | 91 | 0.22 |
| 60 | 610,869 | 468,867 | 100 | 478,753 | 1,015,387 | 0.57 | 335 | 1,202 | 72 | 3,090,520 | 0 | 84 | 97 | 2.55 |
| 70 | 904,127 | 492,671 | 96 | 403,729 | 1,748,192 | 9.37 | 473 | 2,007 | 310 | 3,323,229 | 0 | 91 | 98 | 4.07 |
| 80 | 1,152,944 | 444,071 | 85 | 541,445 | 1,226,941 | 19 | 419 | 1,281 | 35 | 3,291,309 | 0 | 90 | 96 | 4 |
| 90 | 1,182,519 | 565,227 | 90 | 618,627 | 628,389 | 4.17 | 399 | 1,420 | 292 | 3,307,093 | 0 | 88 | 96 | 3.53 |
| 100 | 1,182,519 | 621,404 | 95 | 674,834 | 388,140 | 1.84 | 420 | 9,146 | 8 | 3,337,503 | 0 | 88 | 96 | 3.36 |
| 110 | 1,182,518 | 682,563 | 98 | 682,808 | 450,765 | 0.67 | 406 | 7,080 | 225 | 3,329,494 | 0 | 88 | 96 | 3.00 |
| 120 | 1,182,518 | 710,113 | 94 | 714,205 | 535,517 | 1.37 | 520 | 2,755 | 197 | 3,578,106 | 0 | 90 | 95 | 3.46 |
| 130 | 1,182,519 | 738,482 | 95 | 725,963 | 538,033 | 1.19 | 513 | 2,081 | 18 | 3,596,362 | 0 | 89 | 97 | 3.60 |
| 140 | 1,182,519 | 759,133 | 94 | 746,546 | 625,613 | 1.60 | 577 | 22,840 | 256 | 3,645,194 | 0 | 90 | 95 | 3.66 |
| 150 | 1,182,518 | 779,489 | 93 | 735,946 | 786,088 | 1.82 | 657 | 25,337 | 132 | 3,761,038 | 0 | 90 | 96 | 3.94 |
| 160 | 1,072,055 | 719,634 | 90 | 618,792 | 960,351 | 3.23 | 675 | 19,922 | 80 | 3,755,482 | 0 | 90 | 96 | 4.35 |
| 170 | 407,933 | 300,219 | 88 | 388,932 | 126,358 | 3.74 | 226 | 11,441 | 4 | 2,622,111 | 0 | 80 | 93 | 0.68 |
| 180 | 87 | 3,160 | 98 | 14,007 | 14,526 | 1.05 | 167 | 5,059 | 0 | 992,407 | 0 | 50 | 83 | 0 |

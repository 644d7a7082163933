# The overload manager and delivery sets on real hosts

## Questions

One machine cannot run 240 nodes with 118,000 viewers. A run at full size costs twenty times as much as `tenth_size_overload`, so its faults should show there first.

1. Do four cores per host, a tenth of the goal's 1,000, carry the brief's surge?
2. When the audience then doubles, do the hosts shed and recover, or collapse as [before](tenth-size.md)?

## Method

As in [the first runs](tenth-size.md): 24 servers with ten nodes each, the reference network between them, and two generators. Each column is **one run** on its own VMs, with one region.
A fourth run, on four cores just before A, collapsed alike; I deleted its servers' records by mistake.

| | A: 4 cores, aeac4cd3 | B: 4 cores, 795cc3db | C: 6 cores, 795cc3db | C, as the audience doubles |
| --- | --- | --- | --- | --- |
| Viewers offered | 118,000 | 118,000 | 118,000 | 238,000 |
| Playing: most; least after that | 50,000; 8,200 | 44,000; 20,000 | 118,000 throughout | 201,000; about 900 |
| Rebuffering | 56% | 33% | 0.0005% | 55% |
| Segment delay p99, ms; goal 300 | Collapses | Seconds | 328 | Collapses |
| Failover delay p99; maximum, ms | 70,283; 84,768 | 16,978; 26,502 | **951; 1,146** | |
| Startup p99, ms; goal 1,000 | 5,209 | 8,053 | 1,068 | |
| Moves without a fault | 13 | 6 | 0 | 497 |
| Subscribed renditions | 39,000 | 24,000 | 8,100 | 24,000 |
| Subscriptions; notices, per second | 30,400; 55,000 | 5,700; 18,300 | 2,300; 8,500 | 6,200; 20,900 |
| Peer packets/s; of them repairs | 306,000; 67,000 | 202,000; 24,500 | 133,000; 1,500 | 150,000; 4,700 |
| Median host busy without viewers; at the peak | 51%; 95% | 52%; 94% | 35%; 72% | 89% |
| Violations | 4,819 | 1,748 | 3 of P13, at 1.01 to 1.05 s | 10,402 |

None passes; C also refused 0.0015% of the joins. Its second part is invalid, since the saturated generator ran 4.6 s late. No report names a safety rule, but the collapsed runs have P3 and P7 reports that were not examined.

## Reading it

- **Four cores do not carry the surge.** The channels and their probes take half of them, and they hold about 32,000 viewers. The goal of 1,000 cores needs a cheaper channel: the default ladder takes 12 rounds per segment, and the log sends about 300 messages a second for each.
- **A showed three loops in delivery,** while the log held. Subscriptions and fetches were repeated faster than a starved thread answers, links repaired packets that only waited for a CPU, and late requests opened streams at ever new nodes.
  B has [the relay's backoff](relay-backoff.md) and earlier refusals. The [fix of the repairs](shared-congestion.md) came after C; at full size they were 0.8% of the packets.
- **Admission is still too late.** B admitted 11,000 viewers after the delay had begun to rise. In C no join was refused until the one-thread tunnels were full, and the mean queue then reached 0.7 s. A playing viewer times out after 1 s and joins again, so playing viewers become 68,000 refusals a second.
  A trigger that waits for a standing queue cannot protect a resource that goes from no queue to a second within one surge.
- **Streams still triple under overload,** although nodes refuse new ones.
- **Against the [earlier run on six cores](regions-on-real-hosts.md),** C has 27% fewer peer packets. Its better p99 (328 against 833 ms) is mostly no gain of the product: the scenario no longer ends all connections at one instant. The windows from 80, 130 and 150 s went from 444, 382 and 358 ms to 322, 337 and 361.

## Where the time goes in C

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 240 | 3,598 | 3,825 | 4,476 | 4,857 |  |
| A channel is created | 300 | 581 | 1,191 | 1,551 | 1,792 |  |
| Last chunk appended | 15,397 | 55 | 72 | 110 | 507 | 51 |
| Synced by a second replica | 15,397 | 79 | 101 | 148 | 731 | 68 |
| Cached at the probe's host | 15,397 | 177 | 226 | 310 | 11,461 | 174 |
| **At the probe** | 76,453 | 182 | 235 | 328 | 1,418 | 174 |
| The same at the peak | 33,853 | 197 | 260 | 368 | 1,418 | 174 |
| primary#0: takeover | 40 | 978 | 1,106 | 1,112 | 1,112 | 678 |
| primary#0: failover delay | 405 | 342 | 676 | 990 | 1,146 | 816 |
| replica#0: takeover | 50 | 781 | 991 | 1,007 | 1,007 | 678 |
| replica#0: failover delay | 431 | 310 | 623 | 900 | 953 | 816 |
| any#0: takeover | 48 | 934 | 1,100 | 1,111 | 1,111 | 678 |
| any#0: failover delay | 440 | 310 | 556 | 912 | 966 | 816 |
| **Failover delay** | 1,276 | 319 | 623 | 943 | 1,146 | 816 |
| The same without those that lost only a relay | 1,030 | 337 | 660 | 951 | 1,146 | 816 |
| A viewer's startup | 131,406 | 360 | 567 | 1,068 | 4,273 |  |
| A viewer's join request | 132,426 | 153 | 252 | 405 | 1,007 |  |
| A viewer's playlist request | 4,293,811 | 202 | 326 | 534 | 1,027 |  |
| A viewer's blocking_reload request | 2,102,796 | 206 | 267 | 524 | 6,349 |  |
| A viewer's segment request | 6,780,093 | 24 | 58 | 206 | 2,710 |  |
| A viewer's steering request | 2,546,858 | 42 | 77 | 1,090 | 4,027 |  |

| The 132 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| tunnel | 16 | 12 | 3.31 | 50,704 | 0.91 |
| node main | 15 | 11 | 27 | 106,953 | 0.24 |
| vmesh-load | 9.89 | 7.50 | 3.14 | 86,988 | 0.36 |
| node vmesh-delivery | 9.02 | 6.84 | 38 | 71,346 | 0.11 |
| node vmesh-http | 7.97 | 6.04 | 58 | 112,743 | 0.05 |
| node vmesh-wal | 2.99 | 2.27 | 14 | 56,633 | 0.03 |
| node vmesh-encoder | 1.64 | 1.24 | 12 | 30,693 | 0.02 |
| node vmesh | 1.60 | 1.21 | 7.88 | 22,210 | 0.03 |
| vmesh-bench | 0.76 | 0.58 | 1.88 | 3,227 | 0.05 |
| controller | 0.69 | 0.52 | 0.96 | 4,182 | 0.10 |
| node vmesh-handshake | 0.45 | 0.34 | 1.42 | 1,890 | 0.07 |
| etcd | 0.11 | 0.09 | 0.99 | 1,675 | 0.07 |
| node vmesh-tls | 0.01 | 0.01 | 0.05 | 128 | 0.00 |
| The kernel's own work, and other processes | 25 | 19 |  |  |  |
| Withheld by the hypervisor | 1.85 | 1.40 |  |  |  |
| Idle while a disk was busy | 6.57 | 4.98 |  |  |  |
| Idle | 33 | 25 |  |  |  |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 2.09 | 0.20 |
| More work: ingest on a host over 90% busy | 0 | 0 |
| More work: primary on a host over 90% busy | 0 | 0 |
| More work: the probe's node on a host over 90% busy | 0 | 0 |
| Slower machine: a replica with over 10% steal | 28 | 11 |
| Slower machine: ingest with over 10% steal | 15 | 4.01 |
| Slower machine: primary with over 10% steal | 20 | 3.58 |
| Slower machine: the probe's node with over 10% steal | 7.71 | 3.08 |
| Waiting: the longest stage is encode | 12 | 2.55 |
| Waiting: the longest stage is commit | 2.53 | 0.03 |
| Waiting: the longest stage is relay | 78 | 97 |
| Waiting: the longest stage is viewer_link | 7.59 | 0.29 |

| From, s | Viewers | Playing | Bitrate, % | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest | Mean overload level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 288 | 0 | 0 | 157 | 210 | 0 | 31,698 | 0 | 21 | 45 | 0 |
| 10 | 0 | 0 | 0 | 922 | 0 | 0 | 160 | 196 | 0 | 64,373 | 0 | 35 | 62 | 0 |
| 20 | 3,103 | 2,352 | 100 | 7,312 | 178 | 0 | 164 | 203 | 0 | 105,250 | 0 | 49 | 62 | 0 |
| 30 | 17,241 | 15,939 | 100 | 23,866 | 327 | 0 | 172 | 224 | 0 | 172,161 | 0 | 60 | 70 | 0 |
| 40 | 29,095 | 28,509 | 100 | 33,092 | 174 | 0 | 176 | 232 | 0 | 196,130 | 0 | 62 | 74 | 0 |
| 50 | 34,401 | 33,216 | 100 | 41,091 | 74 | 0 | 176 | 249 | 0 | 198,713 | 0 | 63 | 74 | 0 |
| 60 | 60,665 | 58,074 | 100 | 72,792 | 74 | 0 | 183 | 274 | 0 | 224,714 | 0 | 67 | 78 | 0 |
| 70 | 90,073 | 87,387 | 100 | 102,292 | 83 | 0 | 191 | 314 | 0 | 244,385 | 0 | 71 | 79 | 0 |
| 80 | 115,060 | 113,647 | 100 | 122,732 | 1,580 | 0 | 195 | 322 | 0 | 253,668 | 0 | 71 | 80 | 0 |
| 90 | 118,000 | 117,952 | 100 | 118,556 | 8,056 | 0.00 | 211 | 642 | 40 | 262,377 | 0 | 72 | 86 | 0 |
| 100 | 118,000 | 117,956 | 100 | 119,765 | 2,376 | 0 | 200 | 558 | 0 | 260,951 | 0 | 70 | 85 | 0 |
| 110 | 118,000 | 117,964 | 100 | 118,893 | 8,531 | 0 | 197 | 520 | 50 | 263,826 | 0 | 69 | 82 | 0 |
| 120 | 118,000 | 117,958 | 100 | 119,791 | 3,971 | 0.00 | 206 | 395 | 0 | 271,113 | 0 | 72 | 84 | 0 |
| 130 | 118,000 | 117,957 | 100 | 119,652 | 23 | 0 | 196 | 337 | 0 | 269,676 | 0 | 71 | 84 | 0 |
| 140 | 118,000 | 117,956 | 100 | 119,076 | 11,025 | 0.00 | 202 | 518 | 48 | 277,924 | 0 | 73 | 84 | 0 |
| 150 | 118,000 | 117,957 | 100 | 119,637 | 3,032 | 0.00 | 205 | 361 | 0 | 277,906 | 0 | 72 | 83 | 0 |
| 160 | 119,421 | 118,407 | 100 | 122,334 | 191 | 0 | 203 | 369 | 0 | 279,276 | 0 | 72 | 83 | 0.02 |
| 170 | 153,861 | 148,164 | 100 | 170,722 | 3,961 | 0 | 241 | 477 | 0 | 305,618 | 0 | 79 | 86 | 0.07 |
| 180 | 201,843 | 192,444 | 100 | 185,588 | 183,346 | 0.00 | 306 | 1,011 | 0 | 330,774 | 0 | 84 | 89 | 1.20 |
| 190 | 236,525 | 159,436 | 100 | 40,020 | 1,550,539 | 23 | 1,954 | 27,533 | 53 | 337,924 | 0 | 89 | 92 | 3.98 |
| 200 | 236,014 | 10,577 | 97 | 1,620 | 2,120,306 | 95 | 12,962 | 25,243 | 199 | 317,555 | 0 | 87 | 93 | 4.00 |
| 210 | 182,449 | 2,738 | 85 | 7,235 | 940,923 | 99 | 4,646 | 16,922 | 203 | 321,775 | 0 | 90 | 97 | 3.70 |
| 220 | 135,334 | 14,971 | 83 | 29,150 | 396,795 | 92 | 581 | 7,601 | 35 | 309,951 | 0 | 95 | 98 | 3.76 |
| 230 | 67,739 | 22,960 | 82 | 27,520 | 213,465 | 87 | 498 | 3,026 | 0 | 277,822 | 0 | 96 | 98 | 3.40 |
| 240 | 70,402 | 41,721 | 78 | 54,600 | 192,768 | 74 | 389 | 1,088 | 0 | 279,795 | 0 | 95 | 97 | 2.67 |
| 250 | 101,749 | 61,694 | 83 | 61,255 | 463,677 | 58 | 502 | 4,146 | 33 | 319,177 | 0 | 93 | 96 | 3.20 |
| 260 | 118,000 | 64,820 | 89 | 60,318 | 543,040 | 55 | 459 | 6,052 | 46 | 340,715 | 0 | 86 | 91 | 2.79 |
| 270 | 77,422 | 50,218 | 88 | 59,567 | 268,160 | 57 | 290 | 2,141 | 43 | 326,626 | 0 | 84 | 88 | 1.35 |
| 280 | 11,094 | 11,758 | 90 | 20,442 | 5,850 | 67 | 164 | 319 | 1 | 171,903 | 0 | 59 | 73 | 0.17 |
| 290 | 0 | 0 | 0 | 622 | 850 | 0 | 153 | 265 | 0 | 60,496 | 0 | 28 | 45 | 0 |

# Which packets cross between hosts

## Questions

[The full size](full-size-sets.md) broke at half the viewers per host that a tenth carried. One machine has no packet limit between hosts, so it cannot say why.

1. Is the cause the layout? A tenth as six cabinets of 40 nodes has four hosts per cabinet, like the full size.
2. Which packets cross between hosts, by kind, for channels, Zipf viewers and the surge?
3. Does a region per cabinet relieve that layout?

## Method

`tenth_size` at 6be06861 with `topology.cabinets` set to six of 40, its first fault only, and 135 s. 24 servers of six cores, the reference network between them, and two generators.
Each column is **one run**; the first two ran in turn on the same VMs. The others are [the earlier tenth](overload-on-real-hosts.md) and [the full size](full-size-sets.md).

## Results

| | Six cabinets, one region | A region per cabinet | 24 cabinets | 60 cabinets, full size |
| --- | --- | --- | --- | --- |
| Packets/s per server, probes only | 2,200 | 2,300 | 2,700 | 3,700 |
| Added by each Zipf viewer | 4.4 | 3.4 | 4.5 | 5.9 |
| Added by each viewer of the surge | 0.65 | 0.69 | 0.67 | Collapses |
| Segment delay p99; failover delay p99, ms | 276; 909 | 260; 953 | 328; 943 | Collapses |
| Startup p99, ms | 912 | 894 | 1,068 | 4,189 |
| Subscribed renditions | 7,125 | 9,006 | 8,100 | |

- **Wrong guess: the layout.** Four hosts per cabinet are cheaper than one. The cost per host grows with the number of cabinets, so with the depth of the trees and the number of peers.
- **A region per cabinet saves 9% of the packets at the peak,** and subscribes to 26% more renditions. A viewer still leaves its host three times in four.
- Of 236,000 packets a second at the peak, steering is about 70,000: 23,600 polls at three packets each, all to another host. That is all that a viewer of the surge costs the network.
- Peers send 125,000, some of them inside a host. **Parity is 23% of those.**

A capture on the hosts' interface did not give the kinds of packets, so these shares come from the nodes' counters and the viewers' request counts.

## The same hosts with cheaper channels, relays and admission

One machine has no shared packet limit of this kind. Do this round's changes lower the cost per host, and does `tenth_size_overload` then shed instead of collapsing? Is four cores per host enough for the surge?

`tenth_size_overload` at d4123fd1, one run on 24 servers of six cores, from which the hypervisor withheld 12%. The first column is [run C](overload-on-real-hosts.md), on other VMs.

| | Before | Now |
| --- | --- | --- |
| Playing, of 238,000 | 201,000, and then about 900 | All |
| Peer packets/s at the peak | 133,000 | 93,000 |
| Wakeups/s of log; write-ahead log; delivery; viewer threads | 107,000; 57,000; 71,000; 113,000 | 75,000; 29,000; 50,000; 91,000 |
| Median host busy with 118,000 viewers | 72% | 57% |
| Segment delay p99; failover delay p99; its maximum, ms | 328; 951; 1,146 | 296; 883; 1,059 |
| Startup p99, ms | 1,068 | 1,027 |
| Violations; refused joins | 3; 0.0015% | 2; 0.02% |

It does not pass, and it no longer overloads these hosts, so it does not answer whether they shed. [The full size](full-size-cheaper.md) does. Four cores per host were not run.

## Four cores per host

Do four cores per host, a tenth of the goal's 1,000, now carry the surge? The doubled audience should overload them: do they shed it, and does moving replicas off slow hosts cause churn there?

`tenth_size_overload` at 37130b73, one run on 24 servers of four cores, from which the hypervisor withheld 8%. The earlier run is [B](overload-on-real-hosts.md), on other VMs.

| | Goal | Before | Now |
| --- | --- | --- | --- |
| Playing, of 118,000 | All | 44,000, and then 20,000 | All |
| Rebuffering; refused joins | 0.1%; none | 33% | 0.01%; 2.1% |
| Failover delay p99; maximum, ms | 1,000; 2,000 | 16,978; 26,502 | 2,428; 6,969 |
| Segment delay p99 at the peak, by window, ms | 300 | Seconds | 491 to 1,514 |
| Violations | 0 | 1,748 | 342 |
| With 238,000 offered: most playing; least, as a share | 90% | | 211,000; 93% |
| Its rebuffering; lease moves; joins without an answer | 1%; 0; 0 | | 0.0003%; 18; 1.5% |
| Return of playback; of admission | 15 s | | 4 s; some joins were refused to the end |

**These hosts now shed instead of collapsing,** at twice the load that they carry without delay. The run does not pass. It has the budget for streams, the dropping of connections and the moves off slow hosts, which [the full size](full-size-cheaper.md) lacked. Whether any replica moved for a slow host was not counted.

| From, s | Viewers | Playing | Bitrate, % | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest | Mean overload level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 287 | 0 | 0 | 167 | 267 | 0 | 26,263 | 0 | 24 | 76 | 0 |
| 10 | 0 | 0 | 0 | 920 | 0 | 0 | 175 | 274 | 0 | 47,604 | 0 | 43 | 82 | 0 |
| 20 | 3,102 | 2,376 | 100 | 7,352 | 180 | 0 | 174 | 284 | 0 | 80,540 | 0 | 51 | 82 | 0 |
| 30 | 17,238 | 16,005 | 100 | 23,914 | 294 | 0 | 188 | 371 | 0 | 142,460 | 0 | 64 | 81 | 0 |
| 40 | 29,094 | 28,558 | 100 | 33,114 | 166 | 0 | 192 | 324 | 0 | 162,697 | 0 | 68 | 84 | 0 |
| 50 | 34,401 | 33,412 | 100 | 41,446 | 76 | 0 | 189 | 329 | 0 | 166,685 | 0 | 69 | 78 | 0 |
| 60 | 60,664 | 58,615 | 100 | 73,134 | 83 | 0 | 213 | 412 | 0 | 192,767 | 0 | 76 | 88 | 0 |
| 70 | 90,069 | 87,669 | 100 | 101,962 | 2,138 | 0 | 263 | 587 | 0 | 208,812 | 0 | 80 | 93 | 0.46 |
| 80 | 115,059 | 113,716 | 100 | 123,025 | 2,011 | 0 | 267 | 491 | 0 | 216,477 | 0 | 82 | 90 | 0 |
| 90 | 118,000 | 117,946 | 100 | 118,230 | 11,545 | 0.00 | 298 | 768 | 52 | 221,758 | 0 | 84 | 91 | 0.17 |
| 100 | 118,000 | 117,937 | 100 | 119,722 | 3,071 | 0.02 | 267 | 710 | 0 | 223,856 | 0 | 82 | 91 | 0.10 |
| 110 | 118,000 | 117,958 | 100 | 117,697 | 8,684 | 0.00 | 282 | 850 | 50 | 224,705 | 0 | 83 | 89 | 0.13 |
| 120 | 118,000 | 117,925 | 100 | 119,570 | 6,883 | 0.00 | 341 | 917 | 1 | 226,611 | 0 | 87 | 93 | 0.14 |
| 130 | 118,000 | 117,956 | 100 | 120,228 | 1,349 | 0 | 287 | 642 | 0 | 220,105 | 0 | 83 | 91 | 0.08 |
| 140 | 118,000 | 117,942 | 100 | 115,694 | 16,349 | 0.00 | 339 | 1,361 | 48 | 221,470 | 0 | 85 | 94 | 0.80 |
| 150 | 118,000 | 117,760 | 100 | 122,423 | 16,128 | 0.09 | 383 | 1,514 | 43 | 236,675 | 0 | 87 | 94 | 0.74 |
| 160 | 119,421 | 118,575 | 100 | 122,287 | 1,002 | 0.00 | 284 | 563 | 0 | 229,030 | 0 | 84 | 90 | 0.50 |
| 170 | 153,858 | 143,137 | 100 | 151,058 | 40,830 | 0 | 431 | 811 | 0 | 247,310 | 0 | 88 | 91 | 3.52 |
| 180 | 201,843 | 164,453 | 100 | 177,533 | 74,947 | 0.00 | 460 | 892 | 0 | 266,738 | 0 | 89 | 93 | 3.65 |
| 190 | 236,523 | 181,303 | 100 | 190,413 | 47,859 | 0 | 442 | 915 | 0 | 262,640 | 0 | 89 | 92 | 3.54 |
| 200 | 238,000 | 196,220 | 100 | 201,275 | 28,163 | 0 | 496 | 945 | 0 | 271,076 | 0 | 90 | 93 | 3.62 |
| 210 | 238,000 | 205,002 | 100 | 209,867 | 35,655 | 0 | 517 | 1,010 | 0 | 275,783 | 0 | 90 | 93 | 3.92 |
| 220 | 238,000 | 211,325 | 100 | 214,394 | 26,735 | 0 | 486 | 1,005 | 0 | 271,811 | 0 | 89 | 93 | 3.72 |
| 230 | 142,134 | 141,365 | 99 | 147,320 | 27,618 | 0.00 | 343 | 1,515 | 21 | 261,201 | 0 | 87 | 91 | 0.61 |
| 240 | 118,000 | 117,266 | 100 | 119,269 | 308 | 0 | 292 | 602 | 0 | 242,226 | 0 | 83 | 90 | 0.13 |
| 250 | 118,000 | 117,854 | 100 | 119,710 | 84 | 0 | 279 | 511 | 0 | 241,426 | 0 | 84 | 90 | 0.01 |
| 260 | 118,000 | 117,941 | 100 | 119,006 | 1,823 | 0 | 290 | 603 | 0 | 246,600 | 0 | 84 | 89 | 0.20 |
| 270 | 77,425 | 81,102 | 100 | 82,755 | 542 | 0 | 262 | 870 | 0 | 228,391 | 0 | 82 | 94 | 0.11 |
| 280 | 11,094 | 13,286 | 100 | 14,718 | 607 | 0 | 171 | 565 | 0 | 111,258 | 0 | 59 | 81 | 0 |
| 290 | 0 | 0 | 0 | 601 | 852 | 0 | 164 | 271 | 0 | 45,581 | 0 | 31 | 81 | 0 |

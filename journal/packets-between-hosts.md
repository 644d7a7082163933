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

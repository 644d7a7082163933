# The whole fleet, with cheaper channels and relays

## Questions

[A tenth](packets-between-hosts.md) now carries twice its surge, but it has misled before: the cost per host grows with the number of cabinets.

1. Does `full_size` still [collapse](full-size-sets.md) on the same 1,488 cores?
2. When its audience then doubles, does it shed and recover?

## Method

`scenarios/full_size_overload.json` at 6c98f6f3, **one run**, laid out as [before](full-size-sets.md): 2,400 nodes on 240 VMs of six cores, and 16 generators of three. It has 1/250 of the bitrate, timer encoders and plain HTTP.
The VMs were others than in the earlier run, and the hypervisor withheld 9% of the servers' CPU. The run has [shared rounds](shared-rounds.md), the [flat tree](flat-tree.md), and the first step of the [audience limit](audience-limit.md), so it does not show each one's gain.
It lacks that entry's dropping of connection floods and its budget for streams.

## Result

**The brief's surge no longer collapses the fleet, but the run misses every goal. Twice that audience still collapses it.**

| Up to 168 s, which is `full_size` | Goal | Before | Now |
| --- | --- | --- | --- |
| Playing, of 1,183,000 | All | 124,000 to 223,000 | 1,128,000 to 1,157,000 |
| Failover delay: median; 90%; p99 | p99 1 s | 26 s; 71 s; 115 s | 0.40 s; 1.2 s; 97 s |
| Segment delay p99 with 293,000 viewers | 0.3 s | 1.8 s | 0.44 s |
| The same at the peak, by window | 0.3 s | Collapses | 0.76 to 12.8 s |
| Rebuffering; refused joins | 0.1%; none | 51%; 94% | 2.0%; 9.8% |
| Startup p99 | 1 s | 4.2 s | 1.8 s |
| Moves without a fault | 0 | 4,747 | 776 |
| Violations | 0 | 101,678 | 10,666 |
| With probes only: packets/s; median host busy | | 893,000; 50% | 674,000; 33% |

The report's own segment delay p99 of 361 ms omits the faults' windows and declared overload, and so nearly the whole peak. The listed reports of P3 and P7 are all timeouts, and some renditions never advanced again before the run ended.
**Four reports name P20, a safety rule:** at 289 to 293 s, transcoded playlists of two channels ended at segments 35 and 39, where they had stalled for over 200 s. The checker allows an end only after a merge. [A merge](bug-playlist-ends-without-known-merge.md) that it did not know of explains them.

With 2.35 million offered, the audience peaks at 1,406,000, falls to 8% of that, and averages 350,000. 15,027 leases move. 30 s after the extra load, 470,000 of 1,175,000 play.

## Why the last were last

Servers by the mean `vmesh_congestion_delay_seconds` of their nodes, from 85 to 165 s:

| Queue delay | Hosts | Steal before any viewer, % | Steal, % | Idle, % | Primaries per host | Replicas per host | Viewers' connections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Under 20 ms | 204 | 7 | 6 | 35 | 54 | 37 | 10,000 |
| To 0.1 s | 16 | 17 | 16 | 25 | 38 | 36 | 8,900 |
| To 1 s | 7 | 10 | 19 | 20 | 27 | 38 | 8,100 |
| Over 1 s; mean 2.1 s | 13 | 26 | 39 | 15 | 6 | 38 | 6,300 |

- **85% of the hosts are healthy, with a third of their CPU idle. The tail is 20 slow ones.** Leases leave them, but replicas do not. With 7% of the hosts slow, 1.4% of the channels have two replicas there, and a cabinet's loss adds those with one. That is the size of the tail; the stalled channels' replicas were not looked up.
- The load generator runs 1/240 of the viewers on every server, whatever its speed. No node can take that load off a slow host.
- **Wrong guess: the tunnel stops at 13,500 packets a second.** Healthy hosts sent 14,500 with a queue of 10 ms, and 21,500 in the overload. The earlier collapses at that rate were probably short of CPU too.
- **After the overload, the load does not return to its level.** At the same offered audience, healthy hosts send 19,100 packets a second instead of 14,500, and their nodes carry 95 renditions instead of 48. Viewers that were shed or timed out keep streams open at other nodes.

## What stands in the way

1. Replicas on slow hosts.
2. Streams that outlive an overload, and the 8,800 moves for a `degraded_link` when all links are congested.
3. The goal of 1,000 cores: the servers' processes and kernels used 840 at the peak, without what the hypervisor withheld. 60% of all packets are not the peers': viewers' requests, steering polls and broadcasts.

## Where the time goes

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 2,400 | 3,146 | 3,620 | 6,060 | 6,404 |  |
| A channel is created | 3,000 | 862 | 1,452 | 2,514 | 4,149 |  |
| Last chunk appended | 3,426 | 52 | 64 | 95 | 408 | 51 |
| Synced by a second replica | 3,426 | 84 | 95 | 137 | 432 | 68 |
| Cached at the probe's host | 3,426 | 181 | 205 | 312 | 716 | 174 |
| **At the probe** | 171,064 | 186 | 224 | 361 | 877 | 174 |
| primary#0: takeover | 214 | 953 | 1,268 | 200,300 | 200,369 | 678 |
| primary#0: failover delay | 1,619 | 393 | 937 | 103,598 | never | 816 |
| replica#0: takeover | 231 | 981 | 1,196 | 106,913 | 110,859 | 678 |
| replica#0: failover delay | 1,686 | 389 | 1,158 | 70,046 | never | 816 |
| any#0: takeover | 234 | 956 | 3,873 | 30,106 | 92,146 | 678 |
| any#0: failover delay | 1,580 | 428 | 7,951 | 100,005 | never | 816 |
| **Failover delay** | 4,885 | 400 | 1,245 | 97,150 | never | 816 |
| The same without those that lost only a relay | 4,408 | 404 | 1,221 | 98,057 | never | 816 |
| A viewer's startup | 1,304,376 | 272 | 556 | 1,788 | 23,930 |  |
| A viewer's join request | 2,603,693 | 19 | 968 | 1,047 | 3,113 |  |
| A viewer's playlist request | 42,768,293 | 262 | 447 | 1,007 | 5,107 |  |
| A viewer's blocking_reload request | 20,386,890 | 228 | 352 | 1,203 | 7,588 |  |
| A viewer's segment request | 67,164,645 | 42 | 97 | 1,007 | 11,731 |  |
| A viewer's steering request | 22,510,205 | 48 | 99 | 4,027 | 7,588 |  |

| The 1296 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| tunnel | 151 | 12 | 30 | 451,793 | 1.10 |
| node main | 127 | 9.77 | 207 | 808,438 | 0.25 |
| node vmesh-delivery | 106 | 8.16 | 311 | 762,902 | 0.19 |
| vmesh-load | 83 | 6.37 | 32 | 771,357 | 0.97 |
| node vmesh-http | 69 | 5.35 | 418 | 948,727 | 0.06 |
| node vmesh-encoder | 14 | 1.08 | 102 | 298,520 | 0.01 |
| node vmesh-wal | 14 | 1.06 | 65 | 261,948 | 0.03 |
| node vmesh | 9.83 | 0.76 | 45 | 145,092 | 0.02 |
| controller | 8.37 | 0.65 | 7.16 | 19,690 | 0.71 |
| node vmesh-handshake | 6.42 | 0.50 | 20 | 28,885 | 0.13 |
| vmesh-bench | 6.30 | 0.49 | 16 | 21,556 | 0.04 |
| etcd | 1.30 | 0.10 | 6.80 | 13,416 | 0.26 |
| node vmesh-tls | 0.10 | 0.01 | 0.38 | 1,163 | 0.00 |
| The kernel's own work, and other processes | 169 | 13 |  |  |  |
| Withheld by the hypervisor | 83 | 6.40 |  |  |  |
| Idle while a disk was busy | 43 | 3.33 |  |  |  |
| Idle | 406 | 31 |  |  |  |

| The 144 cores of the busiest 10%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| tunnel | 15 | 11 | 4.38 | 20,575 | 1.21 |
| node main | 14 | 9.61 | 79 | 58,403 | 0.14 |
| vmesh-load | 13 | 9.39 | 6.52 | 47,060 | 1.01 |
| node vmesh-delivery | 9.76 | 6.79 | 100 | 46,563 | 0.15 |
| node vmesh-http | 7.32 | 5.09 | 150 | 61,255 | 0.06 |
| node vmesh-wal | 1.52 | 1.05 | 29 | 20,693 | 0.05 |
| node vmesh-handshake | 1.43 | 1.00 | 19 | 5,823 | 0.05 |
| controller | 1.37 | 0.96 | 3.53 | 2,325 | 0.49 |
| node vmesh | 1.21 | 0.84 | 20 | 13,071 | 0.03 |
| vmesh-bench | 0.95 | 0.66 | 6.71 | 2,182 | 0.08 |
| node vmesh-encoder | 0.73 | 0.51 | 16 | 11,360 | 0.02 |
| node vmesh-tls | 0.01 | 0.01 | 0.39 | 128 | 0.01 |
| The kernel's own work, and other processes | 9.69 | 6.74 |  |  |  |
| Withheld by the hypervisor | 43 | 30 |  |  |  |
| Idle while a disk was busy | 3.68 | 2.56 |  |  |  |
| Idle | 20 | 14 |  |  |  |

| All nodes at the peak; counters per second | Value | In the overload |
| --- | --- | --- |
| `vmesh_congestion_delay_seconds` | 339 | 757 |
| `vmesh_overload_shed_total{action="join"}` | 1,180 | 33,408 |
| `vmesh_overload_shed_total{action="rendition"}` | 0.24 | 2.78 |
| `vmesh_overload_shed_total{action="rewind"}` | 9.25 | 3,569 |
| `vmesh_overload_shed_total{action="stream"}` | 143 | 11,705 |
| `vmesh_overload_shed_total{action="viewer"}` | 8,225 | 268,207 |
| `vmesh_peer_connections` | 561,149 | 806,645 |
| `vmesh_peer_packet_causes_total{cause="acknowledgement"}` | 95,809 | 217,806 |
| `vmesh_peer_packet_causes_total{cause="datagram"}` | 247,810 | 442,688 |
| `vmesh_peer_packet_causes_total{cause="parity"}` | 238,196 | 75,901 |
| `vmesh_peer_packet_causes_total{cause="probe"}` | 24,182 | 18,686 |
| `vmesh_peer_packet_causes_total{cause="repair"}` | 16,461 | 17,764 |
| `vmesh_peer_packet_causes_total{cause="shard"}` | 664,879 | 1,159,314 |
| `vmesh_peer_sent_messages_total{kind="control.event_report"}` | 468 | 8,518 |
| `vmesh_peer_sent_messages_total{kind="delivery.barrier_request"}` | 95,029 | 139,670 |
| `vmesh_peer_sent_messages_total{kind="delivery.notice"}` | 132,170 | 325,698 |
| `vmesh_peer_sent_messages_total{kind="delivery.subscribe"}` | 51,497 | 137,420 |
| `vmesh_peer_sent_messages_total{kind="log.append_request"}` | 242,850 | 160,470 |
| `vmesh_peer_sent_messages_total{kind="log.heartbeat"}` | 130,895 | 149,706 |
| `vmesh_peer_sent_messages_total{kind="log.shortage_notice"}` | 0.54 | 140 |
| `vmesh_peer_sent_messages_total{kind="log.sync_notice"}` | 110,213 | 153,713 |
| `vmesh_peer_sent_packets_total` | 1,287,336 | 1,932,154 |
| `vmesh_subscribed_renditions` | 108,318 | 267,912 |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 9.23 | 0.63 |
| More work: ingest on a host over 90% busy | 7.42 | 0.24 |
| More work: primary on a host over 90% busy | 14 | 0.22 |
| More work: the probe's node on a host over 90% busy | 4.15 | 0.12 |
| Slower machine: a replica with over 10% steal | 82 | 69 |
| Slower machine: ingest with over 10% steal | 42 | 32 |
| Slower machine: primary with over 10% steal | 61 | 32 |
| Slower machine: the probe's node with over 10% steal | 42 | 32 |
| Waiting: the longest stage is encode | 39 | 1.06 |
| Waiting: the longest stage is commit | 0 | 0 |
| Waiting: the longest stage is relay | 61 | 99 |
| Waiting: the longest stage is viewer_link | 0 | 0.27 |

| From, s | Viewers | Playing | Bitrate, % | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest | Mean overload level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 2,872 | 0 | 0 | 177 | 279 | 0 | 412,684 | 0 | 19 | 76 | 0 |
| 10 | 0 | 0 | 0 | 9,218 | 2 | 0 | 183 | 295 | 0 | 674,136 | 0 | 33 | 88 | 0 |
| 20 | 31,540 | 23,489 | 100 | 72,943 | 2,042 | 0 | 186 | 353 | 0 | 1,063,245 | 0 | 40 | 89 | 0.01 |
| 30 | 173,525 | 160,105 | 100 | 240,220 | 3,560 | 0.00 | 193 | 431 | 0 | 1,811,566 | 0 | 49 | 90 | 0.02 |
| 40 | 293,388 | 287,588 | 100 | 333,172 | 2,709 | 0.01 | 195 | 439 | 43 | 2,071,269 | 0 | 49 | 87 | 0.02 |
| 50 | 346,244 | 334,919 | 100 | 414,056 | 4,999 | 0.00 | 197 | 483 | 60 | 2,126,942 | 0 | 51 | 87 | 0.10 |
| 60 | 610,109 | 583,241 | 100 | 725,149 | 53,683 | 0.01 | 204 | 711 | 217 | 2,529,744 | 0 | 57 | 90 | 0.28 |
| 70 | 903,383 | 867,075 | 100 | 1,006,437 | 114,010 | 0.32 | 216 | 621 | 70 | 2,873,434 | 0 | 62 | 91 | 0.38 |
| 80 | 1,152,893 | 1,118,029 | 100 | 1,197,361 | 226,423 | 0.65 | 225 | 756 | 188 | 3,144,012 | 0 | 64 | 90 | 0.35 |
| 90 | 1,182,520 | 1,156,872 | 100 | 1,158,365 | 299,969 | 1.10 | 227 | 1,047 | 483 | 3,251,682 | 0 | 66 | 92 | 0.39 |
| 100 | 1,182,519 | 1,149,907 | 100 | 1,161,673 | 346,932 | 1.75 | 225 | 823 | 145 | 3,303,711 | 0 | 65 | 90 | 0.42 |
| 110 | 1,182,520 | 1,147,811 | 100 | 1,152,227 | 471,691 | 1.96 | 222 | 838 | 336 | 3,321,823 | 0 | 65 | 90 | 0.41 |
| 120 | 1,182,520 | 1,136,114 | 100 | 1,147,856 | 504,625 | 2.99 | 223 | 7,841 | 37 | 3,373,879 | 0 | 65 | 94 | 0.36 |
| 130 | 1,180,300 | 1,137,188 | 100 | 1,137,499 | 528,011 | 2.88 | 234 | 12,283 | 237 | 3,552,825 | 0 | 68 | 93 | 0.47 |
| 140 | 1,181,286 | 1,127,836 | 99 | 1,134,876 | 632,456 | 3.75 | 238 | 9,022 | 408 | 3,709,193 | 0 | 69 | 91 | 0.53 |
| 150 | 1,182,518 | 1,130,392 | 99 | 1,155,563 | 554,757 | 3.64 | 232 | 8,543 | 144 | 3,769,830 | 0 | 68 | 91 | 0.49 |
| 160 | 1,193,968 | 1,142,827 | 100 | 1,183,684 | 465,983 | 2.98 | 234 | 12,810 | 147 | 3,759,027 | 0 | 68 | 93 | 0.59 |
| 170 | 1,532,908 | 1,368,969 | 99 | 1,167,364 | 2,876,752 | 2.96 | 343 | 56,389 | 1,509 | 4,686,467 | 0 | 77 | 96 | 4.03 |
| 180 | 2,015,173 | 865,294 | 93 | 116,929 | 10,304,538 | 43 | 9,885 | never | 2,466 | 5,615,647 | 0 | 81 | 96 | 5.92 |
| 190 | 2,353,306 | 190,528 | 75 | 328,941 | 6,473,421 | 87 | 780 | 87,848 | 2,646 | 4,905,278 | 0 | 80 | 96 | 5.82 |
| 200 | 2,355,213 | 328,250 | 84 | 354,856 | 5,238,823 | 78 | 454 | 77,232 | 1,205 | 4,825,027 | 0 | 81 | 95 | 5.14 |
| 210 | 2,345,281 | 362,774 | 75 | 319,954 | 5,376,340 | 76 | 1,805 | 76,452 | 2,415 | 5,053,935 | 0 | 82 | 96 | 5.36 |
| 220 | 2,301,590 | 447,397 | 76 | 492,055 | 4,345,322 | 71 | 680 | 66,669 | 1,445 | 4,779,052 | 0 | 81 | 96 | 5.11 |
| 230 | 1,370,214 | 445,470 | 77 | 354,855 | 3,505,398 | 64 | 427 | 54,773 | 925 | 4,603,743 | 0 | 80 | 96 | 4.23 |
| 240 | 1,176,998 | 498,006 | 78 | 440,997 | 3,500,042 | 60 | 387 | 48,134 | 782 | 4,580,702 | 0 | 80 | 95 | 3.31 |
| 250 | 1,179,807 | 511,159 | 81 | 341,622 | 4,048,450 | 57 | 319 | 38,146 | 395 | 4,434,947 | 0 | 79 | 95 | 2.36 |
| 260 | 1,174,632 | 470,286 | 84 | 280,918 | 4,706,947 | 59 | 350 | 30,871 | 787 | 4,564,544 | 0 | 79 | 95 | 2.30 |
| 270 | 776,695 | 293,832 | 80 | 233,276 | 3,025,585 | 63 | 304 | 24,677 | 1,145 | 4,408,877 | 0 | 78 | 95 | 2.16 |
| 280 | 111,454 | 63,838 | 85 | 143,445 | 242,049 | 52 | 188 | 16,833 | 93 | 2,302,156 | 0 | 61 | 90 | 0.94 |
| 290 | 0 | 0 | 0 | 6,544 | 9,364 | 0 | 176 | never | 4 | 1,090,194 | 0 | 41 | 86 | 0 |

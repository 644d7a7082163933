# The whole fleet, with delivery sets and the overload manager

## Questions

[A tenth of the fleet](overload-on-real-hosts.md) carries the surge on six cores per host. It cannot show what grows with the fleet itself.

1. Does `full_size` still collapse in the surge, as [release 0.4.0 did](full-size-0.4.0.md) on 1,728 cores?
2. What binds at 2,400 nodes and not at 240: the hot channel's tree, the number of peers, or the control plane?

## Method

`scenarios/full_size.json` at 57771122, **one run**: 2,400 nodes on 240 VMs of six cores, with the reference network between them, and 16 generators of three cores, 1,488 cores in all.
3,000 channels at 1/250 of the bitrate, with timer encoders, plain HTTP and one region. Viewers run on the servers, and each VM's packets pass through a one-thread tunnel. The hypervisor withheld 6% of the servers' CPU.

## Result

**It still collapses in the surge, before the first cabinet loss.** It serves 533,000 viewers in the window from 60 s, and then 124,000 to 223,000 of the 1,183,000 offered until they leave.

| | Goal | Release 0.4.0, on 1,728 cores | Now |
| --- | --- | --- | --- |
| Requests/s: most; in the collapse | | 800,000; 11,000 | 593,000; 116,000 to 211,000 |
| Failover delay p99 | 1 s | Collapses | Collapses; the median is 26 s |
| Segment delay p99 with 293,000 viewers | 0.3 s | 0.56 to 0.62 s with 210,000 | 1.8 s; 0.68 s with 173,000 |
| Rebuffering; refused joins | 0.1%; none | | 51%; 94% |
| Startup p99 | 1 s | | 4.2 s |
| Moves without a fault | 0 | | 4,747 |
| Most peers of a node for one channel | 128 | | 128 |
| Time to create 3,000 channels | | 69 s on a clean network | 12 s |

The 101,678 violations name P3, P7, P9, P10, P13, P15, P17 and P24. The P3 and P7 reports were not examined. Some segments never reached their probe before the run ended.

| Phase, ms | Count | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| A node is ready | 2,400 | 7,561 | 9,175 | 10,227 | 10,679 |  |
| A channel is created | 3,000 | 796 | 1,271 | 3,131 | 5,700 |  |
| Last chunk appended | 2,251 | 55 | 73 | 126 | 300 | 51 |
| Synced by a second replica | 2,251 | 79 | 101 | 166 | 332 | 68 |
| Cached at the probe's host | 2,251 | 199 | 251 | 349 | 707 | 174 |
| **At the probe** | 112,600 | 210 | 315 | 659 | 2,385 | 174 |
| primary#0: takeover | 223 | 1,830 | 7,821 | 18,797 | 91,244 | 678 |
| primary#0: failover delay | 1,666 | 22,722 | 72,131 | 107,927 | never | 816 |
| replica#0: takeover | 231 | 1,460 | 3,090 | 35,850 | 46,569 | 678 |
| replica#0: failover delay | 2,075 | 27,272 | 71,079 | 111,256 | never | 816 |
| any#0: takeover | 136 | 1,414 | 2,621 | 6,813 | 8,664 | 678 |
| any#0: failover delay | 1,720 | 27,507 | 68,629 | never | never | 816 |
| **Failover delay** | 5,461 | 25,775 | 70,544 | 115,343 | never | 816 |
| The same without those that lost only a relay | 2,487 | 28,813 | 74,012 | never | never | 816 |
| A viewer's startup | 684,347 | 719 | 1,753 | 4,189 | 30,956 |  |
| A viewer's join request | 18,213,642 | 367 | 1,007 | 1,007 | 1,974 |  |
| A viewer's playlist request | 20,697,696 | 1,007 | 1,007 | 1,027 | 2,605 |  |
| A viewer's blocking_reload request | 8,073,176 | 748 | 2,359 | 6,225 | 10,012 |  |
| A viewer's segment request | 22,243,313 | 95 | 474 | 1,410 | 13,475 |  |
| A viewer's steering request | 15,657,214 | 123 | 456 | 4,027 | 4,625 |  |

| The 1294 cores of servers up to 90%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| node vmesh-delivery | 201 | 16 | 1,436 | 742,200 | 0.23 |
| node main | 165 | 13 | 776 | 794,532 | 0.25 |
| tunnel | 164 | 13 | 39 | 259,340 | 1.25 |
| vmesh-load | 88 | 6.78 | 23 | 419,241 | 0.72 |
| node vmesh-http | 85 | 6.60 | 1,570 | 877,637 | 0.13 |
| node vmesh | 25 | 1.95 | 352 | 334,005 | 0.03 |
| node vmesh-wal | 21 | 1.60 | 341 | 329,382 | 0.05 |
| node vmesh-encoder | 17 | 1.33 | 387 | 269,820 | 0.03 |
| node vmesh-handshake | 11 | 0.82 | 129 | 39,937 | 0.12 |
| vmesh-bench | 8.64 | 0.67 | 56 | 21,727 | 0.06 |
| controller | 8.52 | 0.66 | 21 | 15,760 | 0.35 |
| etcd | 0.66 | 0.05 | 9.94 | 4,394 | 0.13 |
| node vmesh-tls | 0.11 | 0.01 | 2.01 | 1,154 | 0.01 |
| The kernel's own work, and other processes | 233 | 18 |  |  |  |
| Withheld by the hypervisor | 66 | 5.08 |  |  |  |
| Idle while a disk was busy | 27 | 2.08 |  |  |  |
| Idle | 172 | 13 |  |  |  |

| The 144 cores of the busiest 10%, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| node vmesh-delivery | 19 | 13 | 181 | 50,126 | 0.17 |
| tunnel | 18 | 13 | 3.89 | 18,411 | 1.18 |
| node main | 18 | 12 | 113 | 60,504 | 0.17 |
| vmesh-load | 10 | 7.18 | 2.83 | 31,349 | 0.69 |
| node vmesh-http | 9.48 | 6.59 | 233 | 66,437 | 0.06 |
| node vmesh | 3.04 | 2.11 | 60 | 31,250 | 0.03 |
| controller | 2.58 | 1.80 | 8.13 | 4,011 | 0.43 |
| node vmesh-wal | 2.13 | 1.48 | 49 | 25,315 | 0.03 |
| node vmesh-handshake | 1.47 | 1.02 | 27 | 4,324 | 0.05 |
| node vmesh-encoder | 1.43 | 1.00 | 47 | 18,025 | 0.03 |
| vmesh-bench | 1.24 | 0.86 | 9.98 | 2,492 | 0.06 |
| etcd | 0.26 | 0.18 | 4.56 | 1,746 | 0.09 |
| node vmesh-tls | 0.01 | 0.01 | 0.40 | 128 | 0.01 |
| The kernel's own work, and other processes | 24 | 17 |  |  |  |
| Withheld by the hypervisor | 17 | 12 |  |  |  |
| Idle while a disk was busy | 2.06 | 1.44 |  |  |  |
| Idle | 14 | 9.47 |  |  |  |

| The 48 cores of generators, at the peak | Cores | % | Waiting for a core | Wakeups/s | Busiest thread |
| --- | --- | --- | --- | --- | --- |
| vmesh-load | 12 | 25 | 24 | 150,900 | 0.12 |
| tunnel | 8.16 | 17 | 5.93 | 39,510 | 0.65 |
| vmesh-bench | 2.01 | 4.20 | 14 | 11,639 | 0.04 |
| The kernel's own work, and other processes | 11 | 23 |  |  |  |
| Withheld by the hypervisor | 5.05 | 11 |  |  |  |
| Idle while a disk was busy | 0.00 | 0.00 |  |  |  |
| Idle | 9.66 | 20 |  |  |  |

| All nodes at the peak; counters per second | Value |
| --- | --- |
| `vmesh_congestion_delay_seconds` | 581 |
| `vmesh_cpu_overloaded` | 181 |
| `vmesh_overload_level` | 8,932 |
| `vmesh_overload_shed_total{action="join"}` | 192,061 |
| `vmesh_overload_shed_total{action="rendition"}` | 10 |
| `vmesh_overload_shed_total{action="rewind"}` | 2,928 |
| `vmesh_overload_shed_total{action="stream"}` | 10,752 |
| `vmesh_paused_renditions` | 70 |
| `vmesh_peer_connections` | 722,970 |
| `vmesh_peer_dropped_messages_total` | 30,622 |
| `vmesh_peer_handshakes_total` | 3,436 |
| `vmesh_peer_lost_packets_total` | 14,641 |
| `vmesh_peer_packet_causes_total{cause="acknowledgement"}` | 203,449 |
| `vmesh_peer_packet_causes_total{cause="datagram"}` | 282,514 |
| `vmesh_peer_packet_causes_total{cause="parity"}` | 17,132 |
| `vmesh_peer_packet_causes_total{cause="probe"}` | 10,959 |
| `vmesh_peer_packet_causes_total{cause="repair"}` | 14,491 |
| `vmesh_peer_packet_causes_total{cause="shard"}` | 1,365,458 |
| `vmesh_peer_received_bytes_total` | 1,018,363,357 |
| `vmesh_peer_sent_bytes_total` | 1,026,066,973 |
| `vmesh_peer_sent_messages_total{kind="config"}` | 603 |
| `vmesh_peer_sent_messages_total{kind="config_request"}` | 160 |
| `vmesh_peer_sent_messages_total{kind="control.probe"}` | 1,750 |
| `vmesh_peer_sent_messages_total{kind="control.report_request"}` | 2,358 |
| `vmesh_peer_sent_messages_total{kind="delivery.admit_reply"}` | 16,348 |
| `vmesh_peer_sent_messages_total{kind="delivery.admit_request"}` | 17,171 |
| `vmesh_peer_sent_messages_total{kind="delivery.barrier_reply"}` | 161,204 |
| `vmesh_peer_sent_messages_total{kind="delivery.barrier_request"}` | 195,106 |
| `vmesh_peer_sent_messages_total{kind="delivery.busy"}` | 648 |
| `vmesh_peer_sent_messages_total{kind="delivery.fetch_reply"}` | 40,225 |
| `vmesh_peer_sent_messages_total{kind="delivery.fetch_request"}` | 42,024 |
| `vmesh_peer_sent_messages_total{kind="delivery.notice"}` | 306,812 |
| `vmesh_peer_sent_messages_total{kind="delivery.push"}` | 484 |
| `vmesh_peer_sent_messages_total{kind="delivery.subscribe"}` | 105,685 |
| `vmesh_peer_sent_messages_total{kind="empty"}` | 15,458 |
| `vmesh_peer_sent_messages_total{kind="log.append_reply"}` | 131,056 |
| `vmesh_peer_sent_messages_total{kind="log.append_request"}` | 132,797 |
| `vmesh_peer_sent_messages_total{kind="log.backfill_reply"}` | 380 |
| `vmesh_peer_sent_messages_total{kind="log.backfill_request"}` | 384 |
| `vmesh_peer_sent_messages_total{kind="log.copy_reply"}` | 715 |
| `vmesh_peer_sent_messages_total{kind="log.copy_request"}` | 735 |
| `vmesh_peer_sent_messages_total{kind="log.core_request"}` | 56 |
| `vmesh_peer_sent_messages_total{kind="log.heartbeat"}` | 119,398 |
| `vmesh_peer_sent_messages_total{kind="log.heartbeat_reply"}` | 114,300 |
| `vmesh_peer_sent_messages_total{kind="log.ingest_refusal"}` | 0.94 |
| `vmesh_peer_sent_messages_total{kind="log.lease_release"}` | 204 |
| `vmesh_peer_sent_messages_total{kind="log.lease_reply"}` | 4,045 |
| `vmesh_peer_sent_messages_total{kind="log.lease_request"}` | 1,263 |
| `vmesh_peer_sent_messages_total{kind="log.peer_status"}` | 16,418 |
| `vmesh_peer_sent_messages_total{kind="log.read_reply"}` | 24,444 |
| `vmesh_peer_sent_messages_total{kind="log.read_request"}` | 8,798 |
| `vmesh_peer_sent_messages_total{kind="log.reconcile_reply"}` | 105 |
| `vmesh_peer_sent_messages_total{kind="log.reconcile_request"}` | 150 |
| `vmesh_peer_sent_messages_total{kind="log.shortage_notice"}` | 49 |
| `vmesh_peer_sent_messages_total{kind="log.standby_checkpoint"}` | 13,402 |
| `vmesh_peer_sent_messages_total{kind="log.standby_status"}` | 13,025 |
| `vmesh_peer_sent_messages_total{kind="log.status_reply"}` | 7,739 |
| `vmesh_peer_sent_messages_total{kind="log.status_request"}` | 8,011 |
| `vmesh_peer_sent_messages_total{kind="log.sync_notice"}` | 122,845 |
| `vmesh_peer_sent_messages_total{kind="log.tail_reply"}` | 4.80 |
| `vmesh_peer_sent_messages_total{kind="log.tail_request"}` | 5.17 |
| `vmesh_peer_sent_messages_total{kind="revocations"}` | 138 |
| `vmesh_peer_sent_packets_total` | 1,893,997 |
| `vmesh_primaries` | 11,799 |
| `vmesh_replicas` | 8,915 |
| `vmesh_subscribed_renditions` | 332,405 |
| `vmesh_viewer_bytes_total` | 621,382,525 |
| `vmesh_viewer_connections` | 1,879,431 |

| Why the last were last, % of segments | Slowest 1% | All |
| --- | --- | --- |
| Fault: its lease moved | 0 | 0 |
| More work: a replica on a host over 90% busy | 1.69 | 0.39 |
| More work: ingest on a host over 90% busy | 0.98 | 0.12 |
| More work: primary on a host over 90% busy | 0.18 | 0.11 |
| More work: the probe's node on a host over 90% busy | 0.09 | 0.16 |
| Slower machine: a replica with over 10% steal | 44 | 46 |
| Slower machine: ingest with over 10% steal | 23 | 18 |
| Slower machine: primary with over 10% steal | 25 | 19 |
| Slower machine: the probe's node with over 10% steal | 22 | 17 |
| Waiting: the longest stage is encode | 0 | 1.67 |
| Waiting: the longest stage is commit | 0 | 0 |
| Waiting: the longest stage is relay | 100 | 98 |
| Waiting: the longest stage is viewer_link | 0 | 0.28 |

| From, s | Viewers | Playing | Bitrate, % | Requests/s | Failed | Stalled, % | Delay p50 | p99 | Moves | Packets/s | UDP drops/s | Median host, % busy | Busiest | Mean overload level |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0 | 2,859 | 0 | 0 | 193 | 414 | 0 | 483,770 | 0 | 30 | 84 | 0 |
| 10 | 0 | 0 | 0 | 9,172 | 6 | 0 | 206 | 651 | 0 | 892,970 | 0 | 50 | 88 | 0 |
| 20 | 31,467 | 22,423 | 100 | 70,787 | 2,420 | 0 | 223 | 684 | 0 | 1,406,031 | 0 | 62 | 88 | 0.02 |
| 30 | 173,264 | 155,404 | 100 | 233,362 | 9,824 | 0.00 | 262 | 680 | 24 | 2,231,436 | 0 | 70 | 90 | 0.09 |
| 40 | 293,368 | 283,411 | 100 | 333,209 | 9,816 | 0.02 | 288 | 1,791 | 59 | 2,616,674 | 0 | 73 | 89 | 0.07 |
| 50 | 346,492 | 325,185 | 100 | 387,592 | 33,756 | 0.01 | 298 | 1,668 | 86 | 2,658,759 | 0 | 75 | 89 | 0.28 |
| 60 | 610,866 | 533,073 | 100 | 593,095 | 627,878 | 0.08 | 450 | 2,900 | 263 | 3,244,030 | 0 | 82 | 92 | 1.52 |
| 70 | 904,115 | 516,568 | 99 | 185,422 | 4,764,973 | 17 | 6,665 | 103,558 | 1,358 | 3,909,192 | 0 | 85 | 91 | 4.05 |
| 80 | 1,152,940 | 123,509 | 88 | 116,010 | 4,115,897 | 80 | 15,845 | 102,137 | 2,131 | 3,859,134 | 0 | 84 | 92 | 3.74 |
| 90 | 1,182,519 | 157,667 | 86 | 187,318 | 3,438,934 | 74 | 18,507 | 93,586 | 1,457 | 3,751,595 | 0 | 86 | 92 | 3.83 |
| 100 | 1,182,519 | 204,171 | 87 | 210,922 | 3,301,512 | 67 | 21,860 | 84,587 | 817 | 3,804,652 | 0 | 86 | 93 | 3.79 |
| 110 | 1,182,519 | 213,584 | 88 | 182,470 | 3,145,032 | 65 | 23,015 | 76,269 | 858 | 3,721,203 | 0 | 86 | 93 | 3.67 |
| 120 | 1,182,519 | 215,877 | 88 | 187,268 | 3,137,851 | 64 | 24,122 | 67,760 | 678 | 3,707,966 | 0 | 86 | 91 | 3.68 |
| 130 | 1,182,519 | 211,377 | 86 | 176,694 | 3,085,237 | 64 | 24,650 | 58,874 | 638 | 3,712,785 | 0 | 86 | 93 | 3.73 |
| 140 | 1,182,519 | 214,808 | 86 | 206,108 | 2,928,832 | 64 | 24,093 | 49,887 | 598 | 3,700,644 | 0 | 86 | 93 | 3.69 |
| 150 | 1,182,518 | 222,734 | 86 | 183,062 | 3,085,807 | 62 | 19,461 | 41,366 | 545 | 3,674,651 | 0 | 85 | 94 | 3.65 |
| 160 | 1,071,564 | 200,782 | 86 | 161,822 | 2,702,328 | 63 | 12,232 | 32,649 | 466 | 3,639,425 | 0 | 86 | 93 | 3.62 |
| 170 | 407,931 | 98,053 | 85 | 175,463 | 680,085 | 57 | 1,666 | never | 74 | 3,094,502 | 0 | 84 | 92 | 1.64 |
| 180 | 87 | 1,634 | 84 | 21,685 | 14,673 | 27 | 277 | never | 16 | 1,870,443 | 0 | 71 | 92 | 0 |

## Reading it

- **Wrong guess: a tenth predicts the whole.** [The same six cores per host](overload-on-real-hosts.md) carried 4,900 viewers each at a tenth, and here fail at about 2,500.

| Per server | A tenth | Full size |
| --- | --- | --- |
| Packets/s with probes only; median host busy | 2,700; 35% | 3,700; 50% |
| The same with 1,200 viewers | 8,200; 62% | 10,900; 73% |
| Packets/s at which service broke | About 13,800 | About 13,500 |
| Peer connections per node, in the overload | 157 | 301 |

- **Both sizes broke at the same packet rate per host,** with 15% of the CPU still idle. The tunnels then use 0.76 cores per host on average, and the mean congestion delay is 0.24 s. So the likely limit of these hosts is the tunnel's packet rate, and the full size reaches it with fewer viewers.
  Two causes are likely, and neither was measured apart: a cabinet now spans four hosts, so its inner traffic uses the tunnel; and with twice the peers, fewer messages share a packet.
- **Half of the packets in the collapse are not peers'.** Peers send 1.9 of 3.7 million a second. The rest are viewers' requests and new connections, among them 192,000 refused joins a second. With one region, most viewers cross to another host; a region per cabinet was not run at this size.
- **Peer load no longer explodes, but the system does not shed cleanly.** Repairs and probes are 1.3% of the peers' packets. But nodes carry 139 renditions each, four times the healthy tenth's 34, and subscriptions and fetches are 148,000 messages a second.
- **Some hosts are slow before any viewer.** The busiest is at 84 to 88% with probes only, the p99 is 0.4 to 0.65 s, and acknowledgements miss 1 s. Nothing yet keeps roles off such hosts.

## What stands in the way

1. The cost without viewers: half of each host. Fewer rounds per segment, and fewer peers per node.
2. Admission that stops before a shared packet queue fills, and that keeps playing viewers from joining again.
3. Streams that late requests open at other nodes.
4. Slow hosts.

To separate the fleet's size from its layout cheaply, run a tenth as six cabinets of 40 nodes, four hosts each.

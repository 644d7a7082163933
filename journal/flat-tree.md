# Cheaper delivery: replicas as members, and sixty roots

## Problem

[The whole fleet](full-size-sets.md) collapses when a host sends about 13,500 packets a second. Each Zipf viewer added 5.8 packets/s, and each viewer of the hot channel 0.75. The relay was a segment's longest stage, and a polled playlist took 200 ms.

## What a viewer and a subscription cause

Counted from packet captures and the message counters of local fleets, on the reference network.

| Cause | Packets/s |
| --- | --- |
| A viewer's playlist and segment, every 2 s: two requests, the responses, two acknowledgements of the server and one or two of the client | 4.5 to 5 at 1/250 of the bitrate |
| Its steering poll, every 5 s and always to another cabinet | 0.6. That is most of what a hot viewer adds between hosts |
| A cold channel's member: barriers to two replicas, and every segment | About 17 and 10 (computed) |
| One rendition at an edge, as each probe has: its subscriptions, those of both relays, and those of two parents | About 10 links, of which 7 only carry redundant notices |

So two thirds of a Zipf viewer's packets are its own TCP connection, which no routing removes: a real viewer crosses a network to any node.
The profile of the delivery thread is flat. It takes about 145 µs per wakeup with cold caches, so only fewer wakeups help.

## Changes

| Change | Why this form |
| --- | --- |
| A delivery set begins with the replicas' cabinets | The member has the segments and one vote. Replicas are placed evenly, and in three zones. A channel's viewers can lose their node and its backup together only when it has no quorum anyway |
| 60 cabinets are roots instead of 8 | A barrier crosses one uplink instead of two, and waits at one pacer fewer. A replica serves 59 first relays and 39 nodes of its cabinet, within P28 |
| A root's second relay follows a replica's first relay, as a guest | 120 relays do not fit at a replica. That node carries the channel anyway, so the redundant path opens no further subscription |
| Relays start 16 barriers a second for peers instead of 25 | A replica of the hot channel then answers 640 a second |
| A redundant notice is a datagram | Its acknowledgement was a packet and two wakeups. A repair came after the lag detector anyway |
| A playlist response brings its last segment to the viewer thread | A cold channel's segment requests each went to the core and back. The next reload reports their count |
| Polls are batched every 200 ms instead of 125 | This wait does not grow with a queue, unlike the hop that it replaces |
| `TCP_QUICKACK` is cleared before a playlist response | Linux stops delaying acknowledgements after a response that took over 40 ms, so it acknowledged each segment request separately |
| A join takes no barrier at a node that follows the whole running ladder, and confirmed one in the last 250 ms | A join is no media playlist, so P8 does not apply. It equals a join that arrived a moment earlier. A routed join also saves its pending reply |
| From the fifth barrier of a steady flow, none has duplicates | The next one confirms the tickets of a lost one. In a surge, first playlists had made every barrier five packets instead of two |

**Costs.** A replica of a channel that is watched in 60 cabinets pushes it to 20 of them, where no node pushed to more than 8: 225 Mbit/s for the default ladder. Where no hop is saved, as among a few cabinets, a poll takes about 35 ms longer.

## Measurements

One machine, the reference network, 1/250 of the bitrate at 2 frames/s, and the viewers of `full_size`. Compilers at idle priority kept the load at 100 to 180. Rates are sums over the nodes for 14 s after the ramp.

**120 nodes in 40 cabinets,** 24 channels and 1,800 Zipf viewers on 8 cores; three alternating runs:

| | 6be06861 | With all changes |
| --- | --- | --- |
| Barrier requests/s | 694, 706, 697 | 391, 383, 375 |
| Notices/s | 511, 499, 506 | 388, 376, 369 |
| Peer packets/s, with those of the log | 7,114; 7,038; 7,255 | 5,585; 5,501; 5,567 |
| Viewers' TCP packets/s | 11,727; 11,642; 11,775 | 10,897; 10,581; 10,631 |
| Delivery threads: cores | 0.76, 0.73, 0.79 | 0.57, 0.53, 0.57 |
| Their wakeups/s | 5,122; 5,651; 5,616 | 3,679; 3,856; 3,864 |
| Viewer threads: cores | 0.24, 0.22, 0.25 | 0.23, 0.22, 0.24 |
| Segment delay at the peak, ms: median | 152, 152, 160 | 134, 134, 135 |
| Its p99 | 204, 184, 210 | 178, 203, 195 |
| A join, median ms | 119, 112, 116 | 52, 42, 42 |
| Startup p99, ms; viewers' links are clean | 374, 360, 360 | 319, 283, 313 |
| A polled playlist, median ms | 97, 85, 92 | **126, 128, 126** |

An earlier pair, without the last two changes and on a busier machine, had 717 and 425 barriers, 0.94 and 0.83 cores, and a segment delay p99 of 291 and **391** ms.
The other changes were not measured one by one. **Delivery is a quarter to a third cheaper, not half.** What stands in the way is the viewer's own connection, now six packets and the segment's further ones per 2 s, and steering.

| One run each | 6be06861 | After |
| --- | --- | --- |
| 48 nodes in 16 cabinets lose two cabinets in turn: worst failover delay, ms. Each run draws other roles | 875 | 425 |
| `vmesh-fleet-sim`, 80 nodes in 20 cabinets with 266,000 viewers: fetched renditions per node, mean and maximum. A replica's own no longer count | 42.5, 68 | 30.3, 59 |
| Its busiest node over the mean; viewers stepped down | 1.10; 272 | 1.11; 409 |
| `subscription_cost`: packets/s per rendition. The first run missed deadlines | 3.15 | 3.09 |

`node_share` gave no figure on 11 cores: its stand-ins were 97% busy, the rendition moved to the subject early, and the fault then stopped the subject.

## Built and removed

c4ebcd69 let a viewer thread with 512 connections read its sockets only every 6 ms. With 500 viewers on each of 12 nodes, the threads took 0.36, 0.41, 0.41 and 0.40 cores with it, and 0.41, 0.42, 0.45 and 0.38 without.
That is 5%, within the noise, and the median segment delay was 6 ms longer on average, so it is gone. A fifth pair, with 0.40 each, ran while the disk filled up: one of its runs lacks the probes' records at the peak, and had 271 P6 reports, which were not examined.

## Rejected, by counting only

| Option | Why |
| --- | --- |
| Answering a poll from a notice or a push that arrives after it | The notice may have left before the poll arrived, and only a clock could tell |
| One barrier message for all channels of a peer | A node has about 50 links to 59 peers, so two rarely share one |
| Serving mid-sized channels at the entry node | It pays from about three viewers per node, which at 300,000 viewers is five channels. With 8 million it would add up to 20 renditions per node to 48, against a goal of 50. Real viewers gain no packet |
| The replicas as parents of 19 cabinets each | The same fan-out as sixty roots, with two round trips per barrier |
| A steering poll that the server holds | Players time out after 4 to 10 s, and a held request costs a fourth packet: 0.5 packets/s instead of 0.6 |
| Blocked reloads in the polls' batch | Their barrier would often end after a short segment, and those are the 99th percentile |
| A shorter lifetime for a stream with one request | A blocked reload holds it for up to 6 s of the 10, and the core does not learn that its client has left |

**Wrong guess:** that wakeups are most of a viewer thread's time. Most is the kernel's TCP path.

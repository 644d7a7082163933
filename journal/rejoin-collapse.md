# A stalled channel, and the joins that spread it

## Problem

`tenth_size` with a region per cabinet collapsed after its second cabinet loss ([column D](tenth-size.md)). Admission requests rose from 116 to 15,000 a second, as a mean over the peak. The same run without regions did not collapse.

## The trace

From the hosts' records of that one run: the clients' failures by second, channel and host, and the nodes' counters by 10 s.

| Time, s | What the records show |
| --- | --- |
| 90 to 104 | After the first loss, playlists time out at several hosts that were not lost. Subscribed renditions rise from 18,600 to 23,400, against 20,000 to 20,700 without regions, and fall back only to 21,900 |
| 117.1 | The second loss takes a replica of the channel with 88,000 viewers. Every barrier now needs both others. The host of one is 86 to 92% busy |
| 120.8 | The controllers suppress the cabinet, and every node recomputes its routes |
| 121, 122, 123 | That channel's requests fail at **all** hosts: 3,900, 34,700 and 47,000 a second. All other channels together have under 2,600. Its segments are still saved on time |
| 125 | A player's second failure is a join. There are 22,000 a second, and 59,000 by 131 s |
| 126 to 135 | Subscribed renditions rise by about 2,300 a second, to 47,000. Hosts over 92% busy: 2, then 8, then 22 |
| 130 to 140 | 28,600 admission requests and 1,660 handshakes a second |

**The trigger** was a stall of one channel's playlists for over the players' timeout of 1 s, while its only quorum included a saturated host. The records do not show whether that host or the change of routes delayed the barriers.
Regions were not needed for it. They had used up the margin, through the first row.

**The loops** were all in the join:

1. A timeout moved a join to the next candidate: two relays, six members each, five random nodes, and two more. So a slow fleet sent the most requests.
2. Two of those candidates were *partners* in other cabinets, replaced every 4 s. Each cost a handshake.
3. The entry node was the last resort, and after 30 joins of a channel the first. Viewers that joined again counted, so every channel that stalled became hot at every node, and was fetched there.
4. Steering drew a viewer's new backup from the whole fleet. The next timeout then opened a stream at a random node.

**P3 and P7.** The report lists its first few dozen of the 365 and 885. Each listed P3 is a fetch whose retries timed out, and each P7 a frame listed after more than 6 s, from 124.9 s on.
Probes got 23 answers of 404. I did not match them against the listings; none is among the listed reports. No body differed. I found no lost data, but the run ended before it recovered, so it cannot show that every frame was listed in the end.

## Design

| Option | Verdict |
| --- | --- |
| Longer timeouts | No. A dead member would cost every join that time, and any timeout is reached under enough load |
| One outstanding request per channel, for a batch of joins | Not built. It bounds the messages best, but adds a round trip to joins that arrive meanwhile, and the entry nodes of a cold channel have no batch to form |
| **A timeout adds an attempt and abandons none; attempts draw on a budget that admissions refill** | Chosen. A stalled fleet admits nobody, so it soon has no budget, and a join costs what it does when healthy |
| **Only viewers change a set's size; a rejoin is no new viewer** | Chosen |
| **A bound on where a join can end:** the members, and two substitutes | Chosen. A node takes a channel from outside its set 8 times, and then once in 5 s |

`RejoinsDuringAStallReachNoFurtherNodeAndSendFewMessages` stalls a channel's barriers under 2,400 rejoins a second at 120 nodes.

**Wrong guesses.**

- I kept a second attempt at the other router after 600 ms. In that test it made 3.6 requests per join, against 2 when healthy: the other router starts a search of its own, and waits for the same barrier. An entry node now waits for a router that has answered.
- A member's load first included the overload manager's queue pressure, for which a standing delay of 9 ms is 50%. That would move joins whenever a host is noisy. I removed it by reasoning, without a measurement of its own. A long queue still refuses joins.

## On real hosts

`tenth_size_overload` on 24 hosts of 4 cores, with this design and the queue pressure still in, is a different and harder run. It collapsed too, but not through admission:

| Per second | Column D, 130 to 140 s | This design, 70 to 80 s | 140 to 150 s |
| --- | --- | --- | --- |
| Joins | About 60,000 | About 20,000 | About 25,000, as a mean |
| Admission requests | 28,600 | 3,260 | 1,860 |
| Handshakes | 1,660 | 140 | 345 |

Its subscriptions still rose, from 8,500 to 40,000. Every node answers every path, so a late probe or player that asks another node opens a stream there, without a join. Only the overload manager can refuse that.

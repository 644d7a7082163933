# Bounded fan-in

## Problem

At full size the surging channel failed first and returned last. Every node whose two sources were slow subscribed to all three replicas, and every barrier older than 750 ms went to them too:
up to 2,400 handshakes and subscribers at the nodes that also commit the channel. Separately, a relay that fell behind received 2.7 times the bytes that it needed, and stayed collapsed at a load that it had carried.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who replaces two dead sources? | Four first relays of other cabinets, by a hash of the child, enabled one at a time | All at once: four handshakes for a failure that one repairs. Grandparents: all children of a node would pick the same one |
| What does a failed cabinet change? | Only its children's parents. It keeps its index | Ranking the live cabinets changed 10.5% of first parents, where 1.5% must change |
| What if every root is gone? | A cabinet with fewer than two live predecessors becomes a root | Fixed roots would stop a channel whose replicas are alive |
| How are cycles excluded? | One order for all requests: tier, then cabinet | The old order, cabinet then tier, gives the edges of the first cabinet no substitute. The price: a new first relay answers `busy` until its own directory says so, and the child uses its second parent meanwhile |
| Who enforces 128? | The server counts peers. Hashing only makes refusals rare | Trusting the tree: its bound fails when directories differ, or when most relays are dead |
| Can guests crowd out children? | No: a node reserves the most children that its position can have | Evicting a guest: the node would have served more than 128 within one segment |
| Cabinets of over 50 nodes? | 48 edges serve the rest | `busy` alone would send them to substitutes, which are as full |
| Joins that spill to other cabinets? | 16 partners per node, each replaced every 4 s | Random nodes: at 12 joins a second per node, about 200 peers ask each node in 8 s, nearly all with a handshake. Fixed partners: a cluster with one entry address could fill only 16 more nodes |

**The bypass had a second job.** A root that reaches one replica answers probes, but confirms no barrier. Its edges used to escape after 750 ms by asking the replicas.
A root now reports `connected` only with a quorum. That report is also true of a real loss of quorum, which no substitute can repair, so it takes effect after 500 ms at each tier and for each further substitute.

**The tree ignored zones.** In simulator seed 37 both roots were in the zone that failed. The log recovered in 0.7 s, but only roots ask replicas, and another cabinet became one only after the controllers had suppressed the old ones. P9 failed.
With 60 cabinets in 3 zones, one channel in 20,000 has all 8 roots in a given zone, so 14% of zone losses would stop one of 3,000 channels. It is more common that one cabinet has all six of its sources there.

| Option | Verdict |
| --- | --- |
| Interleave the zones in the order of cabinets | Rejected: the order excludes cycles while directories differ, so it may depend only on names |
| Let any relay without a source ask the replicas | Rejected: that is the unbounded fan-in again |
| **If both parents share another zone, take the first substitute from outside it; become a root if no earlier cabinet is outside** | Chosen. By induction over the order, every surviving cabinet has a connected source among its first three. It adds one root, and changes nothing without zones |

A replica reserves no room for that root's two relays. They are refused only if it already serves 128 peers.

## Slow is not dead

Three paths brought a slow relay the same bytes again: a fetch after 700 ms at the next source, a whole segment after one dropped chunk, and a move of the pushes, which restarts the chunks.
The first and the last now draw on a budget per node; the second ended when links began to keep a backlog at the sender. It counts bytes, not requests: a count that stops 1.5 MB segments would starve a rewind of small ones. Its reserve grows with the streams, so that one cabinet loss never empties it.
A silent source that was already asked is not asked again until it answers, or an outage would spend the reserve that its end needs.

**My first budget had a collapse of its own.** It also charged the fetch after an incomplete push, and every fetch for 5 s after any timeout. Two of 100 low-latency seeds, with 2 MB segments and a cache
that holds no part, emptied it for good: a relay waited for the budget, its children timed out, and their first requests then waited too. Now a first request is free, unless that very push is overdue, and
a silent source has a reserve that slow ones cannot spend.

**The budget also took lost replicas for slow ones, which broke P3.** `RecoveryArchiveTest.ListedPartsOfTheOpenSegmentKeepTheirUrls` got 503 for a part that two live nodes held. Only a subscription marks a source as silent,
and the root of a recovery's archive has none. Without a live edge, a segment's size is estimated at 2 MiB. A request for a part also fetches its segment, which nobody has if it was open. That fetch cycled through the lost replicas every 250 ms,
and so spent 16 MiB in about 2 s. The next request then waited at the first lost replica, for a refill of 0.5 MiB/s.

| Option | Verdict |
| --- | --- |
| Charge the reserve for silent sources | Rejected by computation: it has 17 MiB here, and failovers need it |
| Never charge a source without a subscription | Rejected: a slow holder would then have its segments fetched from all the others too |
| **Charge it only if the transport has had an acknowledgment from it since the request** | Chosen. It passes the test by itself |

Still open: an edge asks its healthy relay for that missing segment again every 700 ms, for up to 5 s, at 2 MiB each. By computation that can empty the edge's reserve for slow sources. First requests and failovers do not depend on it.

The same review found a missing wakeup. A fetch that timed out freed its slot after the free slots had been counted, and requested no update. Elsewhere a subscription's timer brings one within about a second;
at an archive's root a queued fetch never started. `LostHolderTest` fails without either fix.

Barriers and probes have no budget. Each channel sends at most four repetitions a second, slowed by the backoff factor, and a shared budget would let one channel without a quorum delay the failover of the others.

## Evidence

`tests/delivery/fan_in_test.cc` runs 480 nodes that all watch, and counts peers from the messages sent: with the relays of two and of nine cabinets dead, with every relay 900 ms slow, without a quorum, and with all joins aimed at one cabinet.
No node serves over 128, and only the 16 root relays ask a replica.

The seeded simulator has at most 6 cabinets, so every cabinet had been a root, and **no seed had ever run a parent relay**. Two thirds of the seeds now have two roots.

**A relay that falls behind.** One relay forwarded 128 renditions at the full bitrate to one edge, and was suspended for 90 ms of every 100 for 14 s. One run each, at a load of 120 to 140, in two windows of 6 s:

| | Release 0.4.0 | After, with the new transport |
| --- | --- | --- |
| Segments served a second, of 64 | 60, 55 | 64, 64 |
| Delay p99, s | 3.4, 4.2 | 1.5, 0.11 |
| Messages that the relay dropped a second | 115, 152 | 1, 0 |

The edge moved to its second relay. This did not reproduce the 2.7 times: in neither version did the relay receive more than it needed. Only `RepeatsFewBytesWhileEverySourceIsSlow` shows the budget by itself.

**A live edge outlived a recovery.** With parents in the simulator, a node kept the empty live edge of an erased replica while its channel became the archive of a recovery. No barrier can succeed there, so it answered 503 for
saved segments as long as they were requested. Such a channel now starts again without live edges, and accepts none.

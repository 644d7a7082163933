# One client's parallel fetches of listed segments get 503 on an idle cluster

Found by a model that tested the running system. `tests/bugs/delivery/parallel-fetches-503.py` showed it.

- **Trigger:** no fault, default settings. One client requests all 32 segments of a rewind playlist at once, as a download tool does, from a node that is no replica. Each has 6 MB (24 Mbit/s).
- **Expected:** 32 times 200.
- **Got:** 4 to 7 of them get 503 `unavailable` after 4 s, with no rendition withdrawn. At 6 Mbit/s, 58 parallel requests all succeeded, but took up to 3.1 s, against 0.1 s at a replica.
- **Cause:** `SegmentSender::handle_tick` (src/protocol/delivery/segment_sender.cc) paces by `uplink_mbps`, not by the link's queue. `LaneSender::queue_message` drops replies beyond 32 MiB: `vmesh_peer_dropped_messages_total` was 10, 4 and 19 at three nodes. The requester is not told. `SegmentFetcher::has_attempt_failed` waits 0.7 to 3 s for each retry, and retries lengthen `transfer_duration_`, so `kSegmentTimeout` (4 s) ends first.
- **Runs:** 4 of 4.
- **Control:** three at a time, the same 32 segments all get 200, in 0.6 s in total.

## Fix

`SegmentFetcher` queues fetches of segments before the last three, and requests 6 MiB and one more segment at a time. The 32 segments then took 1.0 s.
`SegmentFetcherTest.ParallelRequestsForOldSegmentsOverflowNoLinkQueue` failed before.

## Cost

A rendition's rewind gets about that size per round trip at each node. A request that the uplink cannot serve within 4 s still gets 503. Backpressure at the sender was not built: delivery does not see the link's queue.

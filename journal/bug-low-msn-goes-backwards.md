# A reload with a low `_HLS_msn` can go backwards

It came from the journal. A viewer that has seen segment N + 1, and then asks for `_HLS_msn=N`, could get a playlist that ends at N. Stock players never ask so.

**Cause.** A blocking reload passed no read barrier. Any playlist that lists N answered it: from a node that is cut off, or from a server thread's cache.

**First fix.** Only a reload whose target was listed at its arrival passed a barrier. That left the thread's cache of 1 s (`delivery/low-msn-reuses-cached-playlist`), reloads that shared an earlier
viewer's core request, and [a lagging node](bug-lagging-node-reload-goes-backwards.md). The request does not say what the viewer has seen, so no reload can go without a barrier.

**Fix.** Server threads cache no playlist, and answer a reload only from a core request that was issued after its arrival. While reloads wait for a segment, those of each 100 ms share a new core request.
With one core request in flight at a time, nearly every viewer would have waited for a barrier after the segment.

**Tests.** Both scripts failed before their fix. In CI: `MediaResponderTest.ReloadOfAListedSegmentNeedsAQuorum` and `RequestCoalescerTest.AnswersBlockingReloadOnlyFromRequestIssuedAfterArrival`.
Three tests of the coalescer asserted the playlist cache, and were replaced.

**Cost.** A reload of a listed segment, or one that arrives in the last 100 ms before it, takes a round trip to the replicas. It gets 503 without a quorum. A thread sends up to 10 core requests a second for each awaited target, instead of one in all.

Scenarios ran before and after this fix and [the admitted viewers'](bug-known-admitted-viewer-refused.md), on four cores with up to 55% steal time, so the numbers are only hints:

| Scenario | Before | After |
| --- | --- | --- |
| `uplink_overload`, rebuffering in four pairs | 0.2, 0.4, 1.0 and 5.4% | 1.6, 1.0, 1.7 and 13.8%. The cause is unknown; barriers share the full uplink |
| `cpu_quota_surge`, share of time watched in four runs | 28 to 34% | 20 to 30%, with more steal time |
| `low_latency_surge`, delay p99 in one run | 776 ms | 457 ms |
| `low_latency_failover`, the same | 374 ms | 226 ms, and three takeovers overloaded a node (P17) |

**Remains.** [Behind a caching proxy](bug-low-msn-goes-backwards-behind-proxy.md) no fix is possible: `s-maxage=12` lets it repeat the old response, and without that it cannot share reloads.
After a merge, an old playlist whose end is unproven [answers a reload for one of its entries](bug-merge-leaves-segment-unlisted.md), although [the lost replica may have listed more](bug-low-msn-goes-backwards-after-merge.md). Both have an expected failure.

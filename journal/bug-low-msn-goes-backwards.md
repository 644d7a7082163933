# A reload with a low `_HLS_msn` can go backwards

It came from the journal, and is partly fixed. A viewer that has seen segment N + 1, and then asks for `_HLS_msn=N`, could get a playlist that ends at N. Stock players never ask so.

**Cause.** A blocking reload passed no read barrier. Any playlist that lists N answered it: from a node that is cut off, or from a server thread's cache.

**Fix.** A reload whose target is already listed at its arrival passes a barrier. One that blocks does not, so waiting viewers still share the response that the segment triggers.

**Tests.** `delivery/low-msn-goes-backwards` failed before the fix. `MediaResponderTest.ReloadOfAListedSegmentNeedsAQuorum` guards it in CI.

**Cost.** A late reload that misses the thread's cache takes a round trip to the replicas, and gets 503 without a quorum.

**Remains.** A thread reuses a playlist for 1 s, which `delivery/low-msn-reuses-cached-playlist` shows as an expected failure. A node that trails by more than the target also blocks, and then answers unconfirmed.
The request does not say what the viewer has seen, so only a barrier after every reload closes these: one for each thread, rendition and round trip instead of each second. That was not tried.
Behind a caching proxy no fix is possible: `s-maxage=12` lets it repeat the old response, and without that it cannot share reloads.

# A reload with a low `_HLS_msn` can go backwards

It came from the journal, and is open: `tests/bugs/delivery/low-msn-goes-backwards.py` shows it. A viewer that has seen segment N + 1, or the end tag, and then asks for `_HLS_msn=N`, can get a playlist that ends at N.

**Cause.** A blocking reload passes no read barrier. Any playlist that lists N answers it: from a server thread's cache for 1 s, or from a node that is cut off.

**No change was tried.** The request does not say what the viewer has seen, so a node would have to start a barrier after each one arrives. Waiting viewers could then not share the response that the segment triggers,
and most reloads would gain a round trip to the replicas. Behind a caching proxy no fix is possible: `s-maxage=12` lets it repeat the old response, and without that it cannot share reloads.

**Next step.** Let only a reload whose target is already listed at its arrival bypass the cache, and pass a barrier. That covers direct viewers, except at a node that trails by more than the target.

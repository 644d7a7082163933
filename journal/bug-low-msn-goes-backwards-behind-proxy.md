# Behind a caching proxy, a reload with a low `_HLS_msn` goes backwards

**Open.** It remained after [the fix on the nodes](bug-low-msn-goes-backwards.md), whose author, a model, found it by reading. `tests/bugs/delivery/low-msn-goes-backwards-behind-proxy.py` shows it, as an expected failure.

- **Trigger:** a viewer asks nginx, configured as in [the playback guide](../docs/playback.md#a-caching-proxy), for `_HLS_msn=0`, then 1, and then 0 again. Stock players never ask so.
- **Got:** a playlist that ends at segment 0, after one that ended at 1 (P8).
- **Runs:** 3 of 3. The control, which sends the last reload to the node, holds.

**Cause.** The response to a blocking reload has `s-maxage=12`, so the repeated request reaches no node.

**No fix was built.** The request does not say what its viewer has seen. A proxy that may not repeat the response cannot share reloads either.

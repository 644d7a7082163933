# A cached segment was served after `channel delete`

It came from the journal (K9). A node that already answered `unknown_channel` still served a segment of that channel.

**Cause.** Each server thread reuses a response for 1 s, and heard of no deletion.

**Fix.** The directory counts deletions and recoveries. The host publishes that count before it executes any effect of the same input, and a thread that sees a new count empties its cache. A response that was requested under
an earlier count is neither cached nor shared with later viewers.

**Tests.** `delivery/cache-serves-deleted-segment`, in CI, failed before the fix. `RequestCoalescerTest.NewGenerationSharesNoEarlierResponse` covers the pending request.

**Cost.** Each deletion costs one more core request for each cached resource and thread.

**Rejected.** Emptying the cache at each `unknown_channel` would let any viewer disable it.

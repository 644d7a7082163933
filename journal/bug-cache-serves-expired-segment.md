# A cache served a segment after its expiry

It came from the journal. A segment that was requested at least every 8 s never expired at that node.

**Cause.** The cache evicted only unused entries.

**Fix.** Segments below the [retention floor](bug-rewind-omits-retained.md) bypass the cache, so a replica decides.

**Test.** `PlaylistLifetimeTest.CachedSegmentExpires`, seen failing before the fix.

**Cost.** Such a segment is fetched for each core request in its last 5 s.

**Remains.** A server thread reuses a response for 1 s, [until a deletion](bug-cache-serves-deleted-segment.md). An archive sends no floor, so its cached segments last until the archive expires.

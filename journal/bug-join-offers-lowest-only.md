# Joins at the start of a later broadcast got only the lowest rendition

It was found by a model that tested client histories. It lasted for the first 2 s of each later broadcast of a low-latency channel.

**Cause.** `list_variants` took any empty name with a suffix for one that returns from a pause, if the source was advancing. Parts advance the source before any window has a segment.

**Fix.** An empty name is omitted only if the source's name has segments and began earlier, or if the broadcast has ended. That depends on the live edges alone, not on what the node has seen lately.

**Test.** `PlaylistNamesTest.JoinInFirstSegmentOfLaterBroadcastOffersEveryRendition`, seen failing before the fix.

**Cost.** None.

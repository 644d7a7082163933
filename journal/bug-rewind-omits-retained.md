# Off air, rewind omitted retained segments, and listed expired ones

It was found by a model that tested client histories. With a retention of 128 s, a join's playlist started at 3, although segment 1 had most of its retention left. The journal already had the opposite fault: an open playlist kept listing expired segments.

**Cause.** Files expire by the replicas' monotonic timers, but the history changed only with a record. A join estimated the expired part from wall clocks, as `from=N`, which was then rounded up to bound the number of distinct playlists.

**Fix.** Replicas send their floor with notices and barrier replies, and each playlist starts there. `from` is ignored. The floor rises half the margin after the retention, so on air [the log trims the history first](bug-rewind-start-goes-backwards.md).

**Test.** `PlaylistLifetimeTest.RewindListsExactlyTheRetainedSegmentsOffAir`, seen failing before the fix. `RewindPlaylistTest.OmitsWhatExpiredDuringAPauseOfTheBroadcast` required the rounding, and now requires the exact start.

**Cost.** A few bytes per notice. While the floor sets the start, two nodes' first entries can briefly differ.

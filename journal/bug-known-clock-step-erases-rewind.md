# A clock step at a primary erased rewind

It came from the journal. After the source's primary was 1 h ahead for 5 s, rewind started at segment 5 at every node.

**Cause.** `trim_history` compared the wall-clock times in the records with the retention.

**Fix.** The history uses only media durations. The [retention floor](bug-rewind-omits-retained.md) omits what has expired.

**Test.** `PlaylistLifetimeTest.ClockStepAtThePrimaryLeavesRewindUnchanged`, seen failing before the fix.

**Cost.** `Chunk.unix_time_ms` and `HistorySpan.eviction_time_us` are no longer written, and are ignored in stored data.

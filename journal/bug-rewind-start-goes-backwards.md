# A rewind playlist's start went backwards between nodes

It was found by a model that tested [the retention floor](bug-rewind-omits-retained.md). It was a regression of that fix. After a gap in the input, one node listed 5 to 16, and the next 4 to 16.

**Cause.** After a gap the floor, not the log, set the start for a whole retention. Each node hears of it at another time.

**Fix.** Heartbeat replies give the primary the floor 5 s earlier, and it writes that into each segment's last record. The history is trimmed from there, so on air the start is again a function of the log.

**Test.** `PlaylistLifetimeTest.OnAirAfterAGapTheLogAloneSetsTheStartOfRewind`, seen failing before the fix.

**Cost.** One field in heartbeat replies, and one in stored chunks, where its absence means 0.

**Remains.** Off air, or in a stall of over 3 s, each node's floor still sets the start, and can differ by a segment for about a second. Only a record per expiry would prevent that, and off air no primary holds a lease.

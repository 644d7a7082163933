# A rewind playlist's start went backwards between nodes

It was found by a model that tested [the retention floor](bug-rewind-omits-retained.md). It was a regression of that fix. After a gap in the input, one node listed 5 to 16, and the next 4 to 16.

**Cause.** After a gap the floor, not the log, set the start for a whole retention. Each node hears of it at another time.

**Fix.** Heartbeat replies give the primary the floor 5 s earlier, and it writes that into each segment's last record. The history is trimmed from there, so on air the start is again a function of the log.

**Test.** `PlaylistLifetimeTest.OnAirAfterAGapTheLogAloneSetsTheStartOfRewind`, seen failing before the fix.

**Cost.** One field in heartbeat replies, and one in stored chunks, where its absence means 0.

## Off air

Off air, or in a stall of over 3 s, the floor still sets the start. A node listed from the highest floor of any one replica, which the quorum of another node's barrier might not have reached.
The first guess was that only a record per expiry could prevent that, and off air no primary holds a lease.

**Fix.** The reader writes the floor back. Barrier requests carry it, replicas report at least that floor from then on, and a playlist starts only at a floor that a quorum has. A blocking reload of an ended rewind playlist now passes a barrier too.

**Test.** `ReadBarrierTest.StartOfRewindDoesNotGoBackwardsAtAnotherQuorum`.

**Cost.** Off air, a second round trip for a node's first rewind request after each rise.

**Remains.** A replica keeps a written floor in memory. If it restarts before its own timer has reached that floor, one of the two votes is lost.

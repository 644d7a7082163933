# An ended playlist listed expired segments

It was found by a model that tested delivery. 35 s past the retention, it got 200, and all its segments 410.

**Cause.** Files expired by time, but the playlist only after a number of later segments.

**Fix.** An earlier name gets 410 once the [retention floor](bug-rewind-omits-retained.md) passes its segments. That also ends the 503 of a name that a rename interrupted within a segment; such a playlist cannot end, since it has listed parts of a segment that never completes.

**Test.** `PlaylistLifetimeTest.EndedPlaylistExpiresBeforeItsSegments`, seen failing before the fix.

**Cost.** None.

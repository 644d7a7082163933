# An ended playlist answered 503 after five later broadcasts

It was found by a model that tested delivery. Its segments were still retained.

**Cause.** The live edge kept four ended playlists, and any other old name counted as shed.

**Fix.** It keeps 32, and drops names from before a pause first. A playlist that was dropped or has expired gets 410 `playlist_expired`.

**Test.** `PlaylistLifetimeTest.EndedPlaylistOutlivesLaterBroadcastsUpToTheLimit`, seen failing before the fix.

**Cost.** Each kept playlist adds its window and history to every notice, an estimated 1.5 KiB at most for regular durations.

**Remains.** The limit of 32. Removing it needs ended playlists outside the live edge, fetched on demand.

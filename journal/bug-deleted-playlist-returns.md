# A deleted channel's ended playlist replaced the live one

It was found by a model that tested client histories. A node that was cut off during a deletion and re-creation served the old playlist, with `EXT-X-ENDLIST`.

**Cause.** An ended playlist skipped the read barrier, and the new channel had the same URL.

**Fix.** A plain reload of an ended playlist passes the barrier, and a new channel has [new URLs](bug-ended-playlist-reopens.md).

**Test.** `PlaylistNamesTest.EndedPlaylistPassesTheReadBarrier`, seen failing before the fix.

**Cost.** Without a quorum, an ended playlist gets 503 too.

# After a merge off air, joins led to an empty playlist

It was found by a model that tested delivery. After `channel end` and a merge, a rewind join offered only `360p.1002`, without segments.

**Cause.** A merge renames every rendition, and joins offered only current names.

**Fix.** If the broadcast has ended and its current name is empty, a join offers the ended playlist that has its last segments.

**Test.** `PlaylistNamesTest.JoinOffersEndedPlaylistsAfterRenameOffAir`, seen failing before the fix.

**Cost.** None.

**A regression of the fix**, found by a model that tested it: once the retention had passed, joins offered only playlists that answered 410. A join now skips an expired playlist.
The same model showed that the fix needed `channel end`. A rewind join now also gets the old playlist without it, if its end is proven.
`JoinOffersNoExpiredPlaylist` and `RewindJoinOffAirOffersAProvenPlaylistOfTheSameBroadcast` were seen failing before these changes.

**Remains.** Without `channel end`, the old playlist answers 503 until the excluded replica returns and proves its end, so a rewind join gets the empty new names. After a merge within a broadcast, a rewind join leads to the new names, which start at the merge. Earlier segments stay fetchable, but no join lists them. One playlist would have to list segments under two names.

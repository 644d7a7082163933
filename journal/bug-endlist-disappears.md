# A reload lost `EXT-X-ENDLIST` again

It was found by a model that tested delivery. For 1 s after `channel end`, a blocking reload could return the open playlist.

**Cause.** The ended response had `next_sequence` 0, so the server thread's cache took it for the older playlist, and kept the open one.

**Fix.** The end tag counts as one more entry in that field, for rewind playlists too.

**Test.** `PlaylistNamesTest.EndedPlaylistIsNewerThanTheOpenOne`, seen failing before the fix.

**Cost.** None.

**Afterwards.** Server threads no longer cache playlists; see [low `_HLS_msn`](bug-low-msn-goes-backwards.md).

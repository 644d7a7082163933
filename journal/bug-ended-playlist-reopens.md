# Re-creation and recovery reused playlist URLs

It was found by a model that tested delivery. An ended playlist reopened with another broadcast's segments, and the player page waited for a new name without end.

**Cause.** Only segment numbers included the channel's generation. Names restarted at `720p`.

**Fix.** The suffix of a name adds the generation's first segment number: a channel's second generation starts at `720p.1000000001`. A playlist of an earlier generation gets 410 `playlist_expired`. Creation and recovery set `names_include_generation`, so a channel of release 0.3.0 keeps its names. An archive keeps that flag and its merges.

**Test.** `PlaylistNamesTest.RecreatedChannelReusesNoPlaylistUrl`, seen failing before the fix. `test_recreated_channel_reuses_no_url_and_no_key` now requires 410 for the old playlist.

**Cost.** A client that builds `720p/playlist.m3u8` itself, instead of joining, fails after a re-creation or recovery, as it did after `channel end`.

**Rejected.** An offset in `LiveEdge.generation` has only 32 bits, and a controller cannot know how many names pauses have used. Adding it in 64 bits where a name is formatted and parsed leaves the logs and merges unchanged.

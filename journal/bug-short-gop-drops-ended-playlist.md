# Segments shorter than 2 s removed an ended playlist before its retention ended

Found by a model that checked a recorded history; 0.3.0 has it too. With `--retention 70s` and a next broadcast with 1.5 s GOPs, the ended playlist answered 503 `rendition_shed` after 63 s, while its segments answered 200.

**Cause.** `SegmentAssembler` removed an ended playlist after `retention / 2s` later segments, whatever their duration.

**Fix.** It also waits until the retention floor in the log has passed the first segment of the next name. The count stays as a second condition: the log's floor rises 2.5 s before the one that makes the playlist answer 410, so the floor alone could leave a gap of 503.

**Test.** `PlaylistLifetimeTest.EndedPlaylistStaysForTheRetentionBesideShortSegments` failed before the fix. `ingest/short_gop_drops_ended_playlist` passes.

**Cost.** Notices carry such a playlist for longer.

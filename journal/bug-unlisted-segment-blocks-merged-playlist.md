# A segment that was never listed kept a merged playlist at 503

Found by a model that checked clients' histories.

**How it showed.** After a power loss, a merge and `merge_verified`, the old playlist of a channel without parts still answered 503 `rendition_shed`, also with `rewind=1`.
One survivor had a segment's last record without its commit record, and the other lacked both.

**Cause.** The merge renamed that segment. Its last record is no epoch start, so `SegmentAssembler::begin_generation` kept no ended playlist for the old name.

**Fix.** It always keeps one. [The same mistake with parts](bug-renamed-open-segment-playlist-503.md) has the argument that the playlist omits no listed entry, and the cost.

**Tests.** `history/unlisted_segment_blocks_merged_playlist` failed for its finder. `RenamedSegmentTest` guards it.

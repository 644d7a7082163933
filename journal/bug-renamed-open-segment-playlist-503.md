# A playlist that a merge renamed within a segment stayed at 503

It was known from earlier runs, and reproduced by a model that tested the known limits (`history/renamed_open_segment_playlist_503`).
A model that checked clients' histories showed it without parts (`history/unlisted_segment_blocks_merged_playlist`).

**How it showed.** The old playlist answered 503 `rendition_shed` also after `merge_verified`. Either it had listed parts of the open segment, or one survivor held a segment's last record without its commit record.

**Cause.** `SegmentAssembler` kept no ended playlist in those cases, because the renamed part or segment might have been listed. That rule predates commit records.

**Fix.** It always keeps one, with the proven parts. A listing needs a commit record on two disks, so the survivors or the excluded replica prove every listed entry.
That replica now reports the logs in which it proves a renamed one. Those continue in the merge's archive, and the others end.
Its report also verifies every later merge that it has missed, which had kept no outcome.

**Test.** `RenamedSegmentTest` and `PartMergeTest.PlaylistThatListedPartsEndsWithThemOnceTheMergeIsVerified`. The first script failed before the fix, and its tester saw the second fail.

**Cost.** A low-latency playlist can end with parts whose segment it never lists. A merge also gets an archive without any rollback, if only the excluded replica has the last commit record.
If that record is of an older epoch than the merged tail, no archive can continue the log, and its playlist stays at 503.

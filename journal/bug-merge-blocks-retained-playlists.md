# After a merge of two intact disks, the old playlist stays at 503 if the third disk was replaced

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/storage/merge-blocks-retained-playlists.py` shows it, as an expected failure.

- **What a user sees:** `source/playlist.m3u8` listed segments 0 to 2. It answers 503 `rendition_shed` for the 15 s observed after the third node is ready. `source/0.seg` is 200, and `channel show` has no problem. No disk was rolled back.
- **Trigger:** the publisher ends its session, without `channel end`. One replica is killed, a second restarts without its evidence file, the tails merge, and the first returns empty.
- **Cause (by reading):** `is_end_proven` (`src/base/core/merge_archive.cc`) needs an outcome that only the excluded disk can give. Nothing records that this disk is gone, although no later evidence can then arrive. `join_router.cc` uses the same check, which affects a fix of `delivery/merge-empties-rewind-without-end`.
- **Frequency:** 2 of 2 at 7a5b2c5. 0.3.0 answers 200 with all three segments (1 of 1).
- **Control:** with a plain restart of the second replica, 200 with all three segments (1 of 1).


## Why commit records do not prove the end

They prove that a listed segment was committed, not that nothing followed it. A power loss of A leaves the same two disks as a lag of B and a rollback of A.
So a plain reload that answers 200 right after a merge can go backwards. This plan was drafted, but neither compiled nor tested:

1. Answer a blocking reload of the old name with its proven segments and parts, without the end tag.
2. Let a rewind join offer the old playlist under a URL that did not exist before the merge.
3. End the playlist once the third replica votes again without its logs. It could then go backwards if a survivor was rolled back too.

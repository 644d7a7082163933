# After a merge of two intact disks, the old playlist stays at 503 if the third disk was replaced

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/storage/merge-blocks-retained-playlists.py` shows it, as an expected failure.

- **What a user sees:** `source/playlist.m3u8` listed segments 0 to 2. It answers 503 `rendition_shed` for the 15 s observed after the third node is ready. `source/0.seg` is 200, and `channel show` has no problem. No disk was rolled back.
- **Trigger:** the publisher ends its session, without `channel end`. One replica is killed, a second restarts without its evidence file, the tails merge, and the first returns empty.
- **Cause (by reading):** `is_end_proven` (`src/base/core/merge_archive.cc`) needs an outcome that only the excluded disk can give. Nothing records that this disk is gone, although no later evidence can then arrive. `join_router.cc` uses the same check, which affects a fix of `delivery/merge-empties-rewind-without-end`.
- **Frequency:** 2 of 2 at 7a5b2c5. 0.3.0 answers 200 with all three segments (1 of 1).
- **Control:** with a plain restart of the second replica, 200 with all three segments (1 of 1).

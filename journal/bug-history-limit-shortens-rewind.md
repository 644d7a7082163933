# The history's 16 KiB limit shortened rewind

Known from earlier runs; a model that tested the known limits reproduced it. After 80 short RTMP sessions, rewind listed segments 29 to 87, although segment 0 was served. A variable frame rate reached the limit after 2.3 hours.

**Cause.** The limit was one constant for any retention, and each session stored its parameter sets again.

**Fix.** A span whose format equals the previous one's stores an empty `config`, and gets the full one when it becomes the first. The limit is 16 KiB plus 3 bytes for each listed second, so every duration may differ.
Stored histories of 0.3.0 have no empty `config`, and read as before.

**Tests.** `RewindPlaylistTest.ListsEveryRetainedSegmentOfIrregularDurations` and two cases of `SegmentHistoryTest` failed before the fix. The first replaces a test that asserted the old limit; the new bound is asserted too.
`ingest/history_limit_shortens_rewind` passes.

**Cost.** Every notice carries the history: by calculation, 173 kB for a day at a variable frame rate, or 0.7 Mbit/s for each subscriber. Regular channels are unchanged.

**Remains.** A limit must bound crafted input. [Many discontinuities](bug-discontinuities-shorten-rewind.md) reach it.

**A wrong first fix.** The limit first rose with the retention, which [exhausted memory](bug-format-changes-exhaust-memory.md).

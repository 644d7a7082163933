# Frequent discontinuities drop retained segments from rewind

**Partly fixed.** Found by a model that tested the clients. After 900 sessions of one frame each, rewind started at segment 58, although segment 0 answered 200.
By calculation, video with one picture every 3 s, which has a discontinuity in every segment, reached the same limit after 50 minutes.

**Cause.** Each discontinuity starts a span of 20 to 30 bytes, and [the history's limit](bug-history-limit-shortens-rewind.md) had been lowered to 16 KiB plus 3 bytes for each listed second.

**Fix.** A history of up to 256 KiB is also kept if its spans exceed 30 bytes for each of their own seconds by at most 16 KiB in all. A discontinuity every second thus uses none of the 16 KiB.
One allowance for all spans was rejected: hours of regular input would admit a burst of short segments with large notices, as in `ingest/format_changes_exhaust_memory`, which still holds.

**Tests.** `RewindPlaylistTest.ListsEveryRetainedSegmentIfEachFollowsADiscontinuity` failed before the fix. `SegmentHistoryTest.LongSpansDoNotRaiseTheLimitForShortOnes` guards the bound.

**Cost.** Every notice of such a channel carries up to 256 KiB.

**Open.** About 850 sessions of one frame still reach the limit, as `tests/bugs/ingest/discontinuities_shorten_rewind.py` shows, and by calculation so do 10,000 discontinuities of any spacing within the retention.
Storing discontinuities and date steps in a span's runs would take about 7 bytes each, but changes the stored format, and was not tried. Only notices without the whole history would remove the limit.

# The protocol thread's CPU time grew with a live channel's retained segments

Found by a model that tested the running system.

**How it showed.** With `--retention 24h`, one live channel took 1.8% of a core on a replica's protocol thread at first, and about 7% with 18,081 segments.
With four renditions, it rose from 1.5% to 12.4% with 53,732 segments.

**Causes.**

1. `SegmentArchive::fill_status` and `find_missing` walked every retained segment, for each status, backfill scan and report.
2. `ReplicaLog::create_status` copied the live edge with its history and ended playlists, and then cleared them. A profile found that after the first fix.

**Fix.** The archive keeps its readable segments as an interval set, and the status copies only the fields that it sends. Each saved segment still copies the history, whose size is bounded.

**Tests.** `SegmentArchiveTest.StatusNeedsNoCpuTimePerRetainedSegment`, and `tests/bugs/storage/retained-segments-cost-cpu.py`. On a host with over 30% steal time, the script
measured 3.0 and 9.9% with the first fix alone, and 2.7 and 5.4% with both. It takes 100 s and compares CPU times, so it is not in CI.

**Cost.** None.

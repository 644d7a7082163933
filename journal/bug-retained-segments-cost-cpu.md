# The protocol thread's CPU time grows with a live channel's retained segments

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/storage/retained-segments-cost-cpu.py` shows it, as an expected failure.

- **A user sees:** one live channel takes 1.8% of a core on a replica's protocol thread at first, and about 7% with 18,081 segments. In another run, with four renditions, it rose from 1.5% to 12.4% with 53,732 segments, as 7.5 hours give. Extrapolated, not run: about 35% per channel at 24 hours, so three such replicas would saturate a node's thread.
- **Trigger:** plain use of `--retention 24h`. The script saves the segments with one-frame sessions. It takes 78 to 107 s, and compares CPU times, so it may need care in CI.
- **Cause:** from reading, not profiled: `SegmentArchive::fill_status` and `find_missing` (src/protocol/log/segment_archive.cc) walk every retained segment, for each status, backfill scan and report.
- **Runs:** 3 of 3 with the script.
- **Control (3 runs):** with the same sessions and a retention of 1 s, the CPU time stays under the script's limit.

# The history's 16 KiB limit shortens rewind

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/history_limit_shortens_rewind.py` shows it, as an expected failure.

- **Trigger:** 80 short RTMP sessions with large parameter sets. They reach `kMaxHistoryByteCount`, as a variable frame rate does after 2.3 h, which was not run.
- **Got:** Rewind lists segments 29 to 87, although segment 0 is served.
- **Runs:** 3 of 3, several at a time. The control (20 sessions) holds.

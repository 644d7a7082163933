# A playlist renamed within a low-latency segment stays at 503

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/history/renamed_open_segment_playlist_503.py` shows it, as an expected failure.

- **Trigger:** A merge renames a rendition with listed parts of an open segment. The third replica then returns.
- **Got:** The old playlist still answers 503 `rendition_shed` 20 s later.
- **Runs:** 3 of 3, several at a time. The control (a channel without parts) holds.

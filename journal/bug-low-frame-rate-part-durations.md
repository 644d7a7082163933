# Parts' durations are wrong at 2 fps and below

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/low_frame_rate_part_durations.py` shows it, as an expected failure.

- **Trigger:** RTMP at 1 and 2 fps, with audio, to a low-latency channel.
- **Got:** The parts of a 2.0 s segment add up to 1.36 s, or 1.02 s.
- **Runs:** 3 of 3, several at a time. The control (15 and 30 fps) holds.

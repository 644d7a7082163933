# Parts' durations are wrong at 2 fps and below

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/low_frame_rate_part_durations.py` shows it, as an expected failure.

- **Trigger:** RTMP at 1 and 2 fps, with audio, to a low-latency channel.
- **Got:** The parts of a 2.0 s segment add up to 1.36 s, or 1.02 s.
- **Runs:** 3 of 3, several at a time. The control (15 and 30 fps) holds.

**Cause.** A part ends at a frame, and its listed duration is clamped to `PART-TARGET`, 340 ms. Fewer than six frames in 2 s cannot cover a segment.

**Options, by reading.** The true durations would exceed the target, which HLS forbids. `GAP` parts as padding would shift every `_HLS_part` index. Hold frames every 300 ms would work, but the normalizer does not know
that a channel has parts, so they would change the frames of every slow stream, and the matching of backups.

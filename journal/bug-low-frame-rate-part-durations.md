# Parts' durations are wrong at 2 fps and below

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/ingest/low_frame_rate_part_durations.py` shows it, as an expected failure.

- **Trigger:** RTMP at 1 and 2 fps, with audio, to a low-latency channel.
- **Got:** The parts of a 2.0 s segment add up to 1.36 s, or 1.02 s.
- **Runs:** 3 of 3, several at a time. The control (15 and 30 fps) holds.

**Cause.** A part ends at a frame, and its listed duration is clamped to `PART-TARGET`, 340 ms. Fewer than six frames in 2 s cannot cover a segment.

**Failed attempt.** The normalizer added hold frames every 250 ms to slow video with audio. The sums were then right, but each transcoded part needs a picture, so the renditions of an 8 s clip had 25 pictures
instead of 17 for 16 frames, and 22 instead of 11 for 8. Video without audio, which has no clock between its frames, was unchanged. It was not kept, because repeated pictures are worse than wrong durations.

**Options, by reading.** The true durations would exceed the target, which HLS forbids. `GAP` parts as padding would shift every `_HLS_part` index, unless the stored format had parts without bytes.
Transcoded parts without a picture [make Shaka drop pictures](bug-parts-repeat-pictures.md). A larger `PART-TARGET`, chosen at the channel's creation, would be a new setting.

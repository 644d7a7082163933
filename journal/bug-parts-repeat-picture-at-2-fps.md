# With parts, 2 fps video repeats pictures

**Open.** Seen by a model that tried to fix [the parts' durations](bug-low-frame-rate-part-durations.md): 17 pictures for 16 frames. `tests/bugs/video/parts-repeat-picture-at-2-fps.py` shows it, as an expected failure.

- **Trigger:** RTMP at 2 fps, with B-frames and audio, to a low-latency channel.
- **Got:** `0 0-5 5-8 8-13 13-15` in both transcoded renditions, so 20 pictures for 16 frames (P26). `source` is right.
- **Runs:** 3 of 3. The control, a channel without parts, holds.

**Cause, from [the fix for 5 fps](bug-parts-repeat-pictures.md).** Each transcoded part needs a picture, and one for which none is due repeats the last.

**No fix was built.** Parts without a picture make Shaka drop pictures.

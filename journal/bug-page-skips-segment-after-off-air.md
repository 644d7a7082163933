# With parts, the page skipped the first segment after a pause of the broadcast

Found by a model that tested the clients. If the next publisher started 3 s after the last one had ended, the page showed frame 479 for 2 s, and then frame 540, although it had appended every part. 0.3.0 has it.

**Cause.** hls.js puts the first decoding time after a discontinuity at the playlist's position. The new keyframe then overlaps the old session's last pictures, which B-frames have delayed by 67 ms.
A stalled page has already decoded those, and Chromium drops pictures until the next keyframe. That last step is inferred from the effect of a seek.

**Fix.** The page seeks to its own position if the media after a discontinuity arrives within 0.5 s of that position. This flushes the decoder.

**Test.** `tests/bugs/video/page-skips-segment-after-off-air.py` failed before the fix.

**Cost.** One seek within the buffer, when playback has stalled or is about to.

# An open GOP after a step of 2 in `frame_num` shows corrupt pictures

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `video/one-missing-reference-corrupts-open-gop` shows it, as an expected failure.

- **Seen:** every rendition shows `0-99 corrupt*2 153-239` after a splice, and `0-96 100 100 102-239` after a dropped P-frame. There is no discontinuity.
- **Promise:** P26, VID-8, and src/base/source/README.md: a discontinuity precedes the recovery point "of an open GOP after missing reference pictures".
- **Trigger:** a splice without a timestamp jump removes 1 modulo 16 reference pictures, or a sender drops the last P-frame and its B-frames before a recovery point, in a stream without a B-pyramid.
- **Cause:** since 148cb14, `H264Reader::update_counters` takes `frame_step == 2` for a dropped reference B-frame, also in a stream that has none. The known issue covers only equal counters.
- **Frequency:** 3 of 3. **Control:** one more missing reference picture holds.
- **0.3.0:** yes, and 54028d3. By its code, the commit before 148cb14 detected both cases (not run).
- **Rank:** 2.

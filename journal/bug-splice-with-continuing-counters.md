# A splice with continuing picture counters gives corrupt pictures

**A [stated limit](../docs/limits.md#limits-of-the-design).** It remained after a model fixed [other splices of open GOPs](bug-open-gop-splice-corrupts-pictures.md), whose entry has the details. `tests/bugs/video/splice-with-continuing-counters.py` shows it, as an expected failure.

- **How it shows:** a splice removes one open GOP of 64 frames without a timestamp jump, and two pictures are corrupt (P26).
- **Cause:** `frame_num` and `pic_order_cnt_lsb` continue, so the leading B-frames are kept, and refer to the wrong pictures.
- **Why it has no fix:** no header or timestamp differs from an intact stream's.

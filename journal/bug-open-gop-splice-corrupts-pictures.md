# A splice of regular open GOPs gives corrupt pictures in every rendition

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/video/open-gop-splice-corrupts-pictures.py` shows it, as an expected failure.

- **A user sees:** Frames `0-125 corrupt*2 192-299` in every rendition, without a discontinuity.
- **Trigger:** x264 with `open-gop=1:b-adapt=0:bframes=3:keyint=64`. A splice removes one GOP, and the timestamps jump by 60 s.
- **Cause (from reading):** `H264Reader::update_counters` (src/base/source/h264_reader.cc) treats continuing counters as an intact bitstream. If a fixed GOP is a multiple of both counters' periods, they continue at every such splice, and not at "one splice in 16 at most".
- **Runs:** 3 of 3 (2 of this script).
- **Control (1 run):** With `keyint=60`, the leading pictures are dropped and none is corrupt.

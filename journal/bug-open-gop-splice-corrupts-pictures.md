# A splice of regular open GOPs gives corrupt pictures in every rendition

Found by a model that tested the running system. `tests/bugs/video/open-gop-splice-corrupts-pictures.py` showed it.

- **A user sees:** Frames `0-125 corrupt*2 192-299` in every rendition, without a discontinuity.
- **Trigger:** x264 with `open-gop=1:b-adapt=0:bframes=3:keyint=64`. A splice removes one GOP, and the timestamps jump by 60 s.
- **Cause (from reading):** `H264Reader::update_counters` (src/base/source/h264_reader.cc) treats continuing counters as an intact bitstream. If a fixed GOP is a multiple of both counters' periods, they continue at every such splice, and not at "one splice in 16 at most".
- **Runs:** 3 of 3 (2 of this script).
- **Control (1 run):** With `keyint=60`, the leading pictures are dropped and none is corrupt.

## Fix

Counters that equal those of the previous GOP's first picture prove nothing, so such an open GOP counts as a splice. The same mistake was in the timeline: a missing GOP without
a jump is a pause, and was not checked at all. `IrregularInputTest.RecoveryPointAfterAMissingGopIsAKeyframe` failed in all three cases before.

## Cost, and what failed

A pure clock jump or pause exactly at such a GOP's start now loses its leading B-frames, with a discontinuity. The two bitstreams have the same syntax.

The first version also covered intra refresh, and failed `ClockJumpAtARecoveryPointLosesNoPicture`: a wrong guess there loses a whole refresh period. So two cases remain: intra refresh with
repeating counters, and a splice that removes exactly a period of the counters, such as eight GOPs of 60.

The check at pauses was undone, with its two test cases. A model that tested the fix showed that a 300 ms pause before such a GOP then lost its intact leading pictures. `video/open-gop-pause-drops-pictures` guards that.

## Without a jump

A recovery point whose `frame_num` skips a value now becomes a keyframe whatever its timestamp, since that proves a missing reference picture. Two more cases of the unit test, with a pause and with continuous timestamps, failed before.

That proof was too broad. A model that tested the change dropped three B-frames before the GOP, one of them a reference, and lost three intact pictures; with intra refresh, one dropped frame cost 18.
The rule now needs an intra picture, and either two missing references or an order count that does not advance. `video/dropped-frame-discards-intact-pictures` failed before that, and runs in CI.

## Why the rest has no fix

If the counters continue, a spliced stream and an intact one differ only in the pixels that the leading B-frames were predicted from. Both decode without an error, and the stream has no checksum of a picture.
The timestamps are the only hint, so each guess fails one input: `video/splice-with-continuing-counters` (no jump, taken as intact) and `video/jump-at-recovery-point-loses-pictures` (a jump, taken as a splice) are expected failures.
The first fix above broke the second script, which went unnoticed at first because most fixed scripts are not in CI.

A later check agreed: reference list modifications and marking commands are relative to the counters too, so no slice header differs.

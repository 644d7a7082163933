# A timestamp jump at a recovery point lost pictures of an intact bitstream

Found by a model that tested the fixes of video. After a jump of 60 s, 18 pictures were missing with intra refresh, and 3 with open GOPs. 0.3.0 kept them.

## Cause

[The fix for loops and splices](bug-loop-open-gop-freezes.md) made every recovery point at a jump a keyframe. That drops its leading pictures and restarts the decoders.

## Fix

`H264Reader` tracks `frame_num` and `pic_order_cnt_lsb`. A recovery point at a jump stays an ordinary one if it has the next `frame_num` and is presented after all previous pictures.

## Test

`IrregularInputTest.ClockJumpAtARecoveryPointLosesNoPicture` fails without the fix.

## Cost

Both counters wrap, so they can continue across a splice by chance: with a 4-bit `frame_num`, at about one splice in 16 at most. As in 0.3.0, its leading or refreshing pictures then refer to the wrong pictures.
`--loop` and SRT losses do not depend on the counters.

# With parts, decoding times went backwards between segments

Found by a model that tested video. At 25 fps with 48-frame GOPs, ffmpeg dropped each segment's first picture.

## Cause

A keyframe ended the segment exactly at a part boundary. The last part had two delayed pictures and no duration, so their times passed the segment's end.

## Fix

Such a part starts four ticks per picture before the end.

## Test

`IrregularInputTest.SegmentThatEndsAtAPartBoundaryOverlapsNoDecodingTime` failed before the fix.

## Cost

None known.

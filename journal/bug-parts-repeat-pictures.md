# With parts, 5 fps video repeated a picture in every segment

Found by a model that tested video. B-frames at 5 fps gave `0 0-9 9-19`.

## Cause

A picture was due only once the decoding time had passed it. The reorder delay exceeded a part, so a segment's first part had none, and repeated the last.

## Fix

A part that needs a picture takes the next pending one if it directly follows the last, since no later packet can then precede it.
That alone only moved the repetition to the second part, whose P- and B-frame both follow a picture that has not arrived. So such a part is also cut a frame or two later.

## Test

`IrregularInputTest.PartsRepeatNoPictureAtFiveFramesPerSecondWithBFrames` failed before the fix.

## Cost

None known.

## Alternatives, mistakes and what remains

Below 5 fps a part may still repeat a picture: a segment needs six parts, and too few frames remain. Parts without a picture were rejected, since Shaka drops
pictures when a part's decoding time differs from its listed time.

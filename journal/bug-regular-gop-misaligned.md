# Regular 2 s GOPs were cut one frame early

Found by a model that tested video. At 120 fps, or with 12 ms of jitter, segments of a few milliseconds had no keyframe, and the source was unlisted.

## Cause

Any frame from 1.990 s on ended a segment, without regard to the keyframe that was due.

## Fix

That tolerance is at most half a frame. A segment that starts with a keyframe also records how far its frames deviate from their predicted times, and waits
for the next keyframe twice as long. A gap at its start, as at a splice, extends the wait too.

## Test

`SegmentAlignmentTest.RegularGopsAreNotCutAtHighRatesWithJitterOrAfterAGap` failed before the fix.

## Cost

One field in the frame log's state. With jitter and a long GOP, the segment after each keyframe is up to 0.1 s longer.

## Alternatives, mistakes and what remains

Predicting the keyframe from the previous GOP's frame count would fail in the first GOP, and after a dropped frame.

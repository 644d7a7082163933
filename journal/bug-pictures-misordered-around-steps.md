# B-frames were misordered after a small step back or a pause

It came from the journal. A 200 ms step back with B-frames, and a 70 s video pause, each misordered pictures once.

## Cause

Decoding times were clamped to 1 ms apart while composition offsets kept their size. The frame builder did the same to pictures that arrive after the hold frames of
their time, as they do from an encoder with lookahead. Offsets over 60 s became 0.

## Fix

`PictureRetimer` maps decoding and presentation times with one monotonic function, in both places. Offsets over 60 s are reduced by a common amount.

## Test

`TimestampStepsTest.SmallBackwardStepKeepsTheOrderOfBFrames` and `PicturesThatArriveAfterTheirPauseKeepTheirOrder` failed before the fix.

## Cost

Catching up takes a third longer than the step.

## Alternatives, mistakes and what remains

A segment in a pause still repeats its picture, since it needs a keyframe; see [video-inputs.md](video-inputs.md). B-frames that arrive after a pause, although the
picture that follows them was shown before it, cannot be put in order.

MP3 over RTMP was refused only after a picture had been saved, because ending the session flushed the pictures that waited for the audio. They are now discarded
(`RtmpTranslatorTest.SavesNoPictureOfASessionThatIsRefusedAtItsStart`, which failed before).

# At 2 to 5 fps with B-frames, regular GOPs unlisted the source

Found by a model that tested the clients. At 5 fps, closed GOPs of 2 s became segments of 1.8 s and 0.2 s in turn. At 2 fps, the session ended with a segment that had no picture.

## Cause

The segmenter ended a segment early if another group of B-frames as long as the last one would not fit, although the group before a keyframe is often shorter.
At the end of a session, audio counted as a pause of the video from 0.5 s after the last decoding time, which at these rates is before the last pictures are shown.

## Fix

A segment that starts with a keyframe waits for the next picture, whose composition offset gives its group's length. The final audio is measured from the last presentation time.

## Tests

`video/low-frame-rate-unlists-source` failed before. `IrregularInputTest.LowFrameRateWithBFramesIsCutAtItsKeyframes` covers 2 to 5 fps.

## Cost

A segment that does end early is listed one frame later.

# A timestamp jump with B-frames destroyed the transcoded video

Found by a model that tested video. After a 30 s step before the encoder, all later pictures were one tick apart.

## Cause

The step reaches presentation times two pictures before decoding times. The timeline removed it only from the latter. At the next keyframe the transcoder
encoded the two pictures 30 s ahead, and clamped every later one behind them.

## Fix

`Timeline` now has a queue. It holds a picture whose composition offset jumps until the decoding times jump too, and subtracts that step. If the audio instead
continues for 1.5 s, the step is a pause and stays. For native clients, the transcoder also ignores a time that is later than the next keyframe's.

## Test

`TimestampStepsTest.JumpBeforeOrAfterAnEncoderWithBFramesIsRemoved` failed before the fix. So did `IrregularInputTest.PictureWithAFutureTimeDelaysNoLaterGop`.

## Cost

A few pictures of delay at a jump. None otherwise.

## Alternatives, mistakes and what remains

A limit on the offset cannot work: the same two pictures precede a real pause, where their offsets are right.

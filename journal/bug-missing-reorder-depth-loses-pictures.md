# Each new decoder lost a picture if the SPS had no reorder depth

Found by a model that tested video. Without a VUI, one picture was lost at the start and about two at each replay.

## Cause

libavcodec learns the depth by dropping the first picture that arrives too late.

## Fix

The decoder starts with the SPS's depth. If that is absent, it takes the number of reference frames, at most 5, since a picture that is decoded early is in practice a reference.

## Test

`IrregularInputTest.SpsWithoutAReorderDepthLosesNoPicture` failed before the fix.

## Cost

Such a stream's pictures leave the decoder up to five frames later, except at the end of a part or segment.

## Alternatives, mistakes and what remains

The depth that the standard infers from the level can be 16, which would move much of the encoding to each segment's end.

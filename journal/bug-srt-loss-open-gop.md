# Open-GOP video resumed with corrupt pictures after an SRT loss

Found by a model that tested video. Four losses gave six corrupt pictures, and three intact ones were missing.

## Cause

The demultiplexer resumed at a recovery point, but did not tell the normalizer. Leading B-frames were kept, and the decoder kept its old references.

## Fix

After a loss, the next recovery point is a keyframe, as at a session's start. Its leading pictures are dropped, and the decoder is flushed.

## Test

`IrregularInputTest.OpenGopResumesWithoutCorruptPicturesAfterAnSrtLoss` failed before the fix.

## Cost

None known.

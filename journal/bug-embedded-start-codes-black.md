# Start codes inside a length-prefixed unit gave a black broadcast

Found by a model that tested video. All 720 pictures were discarded without an error.

## Cause

The sender replaced only the first start code with a length, so each picture looked like one SEI unit. Nothing limited packets without a slice.

## Fix

A start code cannot occur inside a valid unit, so units are split there. An SEI unit is split only after its trailing bits, in case its payload is merely unescaped.
More than 300 consecutive packets without a slice, before the first keyframe, are refused.

## Test

`IrregularInputTest.StartCodesInsideALengthPrefixedUnitSeparateUnits` failed before the fix.

## Cost

One scan of each picture's bytes. Not measured.

# B-frames were misordered if only some pictures had timestamps

Found by a model that tested the video fixes. MPEG-TS with a timestamp on every fifth picture, and piped MPEG-PS, showed `0-4 9 7 7 6 8`.

## Cause

MPEG-TS bypassed `TimestampGenerator`, which could only derive all presentation times or none.

## Fix

For these two containers it follows the order counts of all pictures, keeps the timestamps that exist, and derives the others with the same reorder delay.

## Test

`IrregularInputTest.BFramesKeepTheirOrderIfOnlySomePicturesHaveTimestamps` failed before the fix.

## Cost

One parsed slice header per picture. Only a picture without a timestamp waits.

## Alternatives, mistakes and what remains

Without a frame rate in the SPS, it filled the interval between two timestamps at 30 fps, which was [another bug](bug-sparse-timestamps-without-frame-rate.md).

# A replay of an intra refresh committed corrupt pictures

Found by a model that tested video. A worker that was killed just after a recovery point gave 12 corrupt pictures.

## Cause

A replay covered one whole refresh. x264's does not always restore the picture exactly; in that clip the second one did.

## Fix

At a recovery point that is not an intra picture, the checkpoint keeps two whole periods. Open GOPs keep one, as before.

## Test

`IntraRefreshTest.ReplayCoversTwoWholePeriods` failed before the fix. The reproduction script compares the pictures.

## Cost

With intra refresh, a takeover decodes one more period, and replicas keep it.

## Alternatives, mistakes and what remains

No number of periods is exact for an encoder whose refresh leaks. Only a replay from the session's start, or decoded pictures in each checkpoint, would be.

# One crash of a worker committed black pictures

It came from the journal. Any crash gave black pictures until a keyframe, while a deadlock on some input would have been replayed without bound.

## Cause

The kind of failure alone decided whether the input was to blame.

## Fix

The encoder's state counts failures since the last progress. A crash is replayed once, and a blocked or killed worker five times, before pictures are concealed.

## Test

`SharedWorkerTest.StoppedOrKilledWorkerIsReplacedAndLosesNoPicture`, now with a crash, and `FailureThatRepeatsWithoutProgressIsConcealed` failed before the fix. The crash test in
`test_video.py` expected the black pictures, and now expects every picture.

## Cost

A packet that does crash the decoder costs one more replay.

## Alternatives, mistakes and what remains

A packet that exceeds the CPU limit is still concealed at once, with black: it would be as expensive again. Concealment cannot repeat the last picture, which died with the worker.

# A program that moved its map table ended an SRT broadcast

Found by a model that tested video. No picture of the new program was saved.

## Cause

A map table was compared only with the previous one on its PID, so libavformat kept the old codec of a reused PID.

## Fix

An association table that drops a known map table also restarts the demultiplexer.

## Test

`IrregularInputTest.ProgramThatMovesToOtherPidsAndBackLosesNoPicture` failed before the fix.

## Cost

In a multiplex, the removal of another program also makes the video wait for a keyframe.

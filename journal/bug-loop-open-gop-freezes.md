# A looped open-GOP excerpt lost pictures at each repetition

Found by a model that tested video. Thirteen pictures were replaced by a frozen one.

## Cause

The recovery point at the file's start was no keyframe the second time, so the decoder kept its references and order counts.

## Fix

A loop counts as a loss, and a recovery point at any timestamp jump becomes a keyframe.

## Test

`IrregularInputTest.RecoveryPointAfterALoopOrASpliceIsAKeyframe` failed before the fix.

## Cost

A mere clock jump that falls exactly on a recovery point dropped its leading B-frames, until [a later fix](bug-jump-at-recovery-point-loses-pictures.md).

## A mistake

The keyframe flag alone passed that test, but the reproduction then showed one frozen picture for the whole second loop, and the source was still misordered. Such a keyframe
now keeps its `recovery_point` flag, which gives the transcoder a new decoder instead of a flushed one, and every rendition a discontinuity. That also applies after an SRT loss.

# A change of audio format at a splice cut the next GOP

Found by a model that tested video. The discontinuity came 0.37 s after the keyframe. One segment had no audio, and the next no keyframe.

## Cause

MPEG-TS delivers audio late, and the configuration changed when the first new packet arrived.

## Fix

At a timestamp jump, pictures already wait for the audio. Audio of a new format now goes before the keyframe among them, and the old format's last packets join the previous
picture. In any case, silence completes the segment before such a change.

## Test

`IrregularInputTest.AudioFormatThatChangesAtASpliceChangesAtItsKeyframe` failed before the fix.

## Cost

None known.

## Alternatives, mistakes and what remains

A splice with continuous timestamps has [its own entry](bug-audio-change-without-jump-splits-gop.md).

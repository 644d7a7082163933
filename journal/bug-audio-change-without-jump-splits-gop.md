# A change of audio format at a splice without a timestamp jump cut the next GOP

Found by a model that tested video. `source` had segments of 11 and 49 pictures, and a decoder that restarted at the discontinuity lost most of that GOP.

## Cause

The new audio arrives after the keyframe of its time. Pictures [waited for it](bug-audio-change-splits-gop.md) only at a timestamp jump.

## Fix

A keyframe also waits for its audio if it changes the parameter sets, or if MPEG-TS shows a splice before it: a discontinuity indicator, a gap in a continuity counter, or a new version of the program map.

## Tests

`video/audio-change-without-jump-splits-gop` failed before. `IrregularInputTest.AudioFormatThatChangesAtASpliceWithoutAJumpChangesAtItsKeyframe` guards it.

## Cost

Such a keyframe is delayed by the audio's lag, about 0.4 s with ffmpeg's MPEG-TS and at most 1.5 s.

## What remains

A new audio format needs a new initialization segment, at which a player's decoder restarts. If the change is inside a GOP, `source` must then lose either the pictures or the sound up to the next keyframe, or repeat
frames against B5. `video/audio-change-inside-gop-splits-it` shows that, as an expected failure.

A change at a keyframe with none of the signs above is treated alike. Delaying every keyframe for its audio would cover it, and was rejected without a trial: it stalls every stream's parts once per GOP, and a lag over 600 ms
would let a backup take over each time.

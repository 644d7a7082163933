# Sound drifted behind the picture at each splice

Found by a model that tested video. With audio 0.4 s longer than the video, each loop or concatenated file added 437 ms of delay.

## Cause

Each track was repaired alone, and continued at its own expected time. Nothing made the two offsets converge. A loop also lasted only as long as the video.

## Fix

At a jump, `Timeline` waits up to 1.5 s for the other track's, and gives both the least offset with which neither overlaps itself. If only the audio steps back,
and that brings it nearer to the video, the overlap is dropped. A loop lasts as long as the audio if that is over 0.1 s longer.

## Test

`TimestampStepsTest.SplicedClipsKeepAllTheirAudioAndItsSynchronization`, `AudioThatOverlapsAtASpliceCausesNoDrift` and
`IrregularInputTest.LoopLastsAsLongAsItsLongerTrack` failed before the fix.

## Cost

Output stops for the multiplexer's skew at a splice, and for 1.5 s at a jump of one track.

## Alternatives, mistakes and what remains

Without the wait, the second track could only adopt the first one's offset, and would lose the start of each clip's sound. A step back of one track is ambiguous:
an overlap and a clock jump differ only in how the tracks were interleaved before it.

# An SRT loss ended a session without audio and with a long GOP

Found by a model that tested ingest. The session timed out for sending no frame, while the publisher kept sending.

## Cause

Pictures are dropped until the next keyframe, and only audio caused hold frames.

## Fix

Dropped pictures now pass through the timeline, and hold frames trail them by 2 s. A backup therefore still sees the interruption.

## Test

`IrregularInputTest.FramesContinueWithoutAudioFromAnSrtLossToTheNextKeyframe` failed before the fix.

## Cost

None known.

## Alternatives, mistakes and what remains

The test first passed without the fix: offline, the 13 s gap was removed as a jump. It now checks the total time too. A session without audio that *starts* over 10 s before its first keyframe still times out.

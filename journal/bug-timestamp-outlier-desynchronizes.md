# One wrong timestamp delayed the video permanently

Found by a model that tested video. One video timestamp that was 1.5 s too high left the video 1.5 s behind the sound.

## Cause

The step forward was kept as a pause, and the return was removed as a jump.

## Fix

A packet that jumps, or gets over 1 s ahead of the other track, waits for its successor. If that steps back, the timestamp is replaced. For longer runs, each
track counts its gaps, and follows a step back that cancels them. `PictureRetimer` then plays pictures at four times their rate until they are on time.

## Test

`TimestampStepsTest.WrongTimestampsInOneTrackCauseNoLastingDelay` failed before the fix. It covers both tracks, eight sizes, and runs of 1, 20 and 60 packets.
A run of 5 was also tried: in one of its 32 cases, the second step fell inside the catch-up and swapped two pictures. That remains.

## Cost

The first packet after a pause of both tracks waits for the second.

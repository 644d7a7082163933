# A replaced session lost its last B-frames in transcoded renditions

Found by a model that tested ingest, and by one that tested video. The last segment had 29 pictures, against the source's 31.

## Cause

Only `end_session` cleared `awaits_picture`. After `begin_session`, the transcoder deferred two pictures to a segment that never came.

## Fix

Both call `end_last_segment`.

## Test

`SessionBoundaryTest.LastSegmentOfAReplacedSessionAwaitsNoPictureAndNoAudio` failed before the fix.

## Cost

None.

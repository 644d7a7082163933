# A continued session replaced acknowledged audio with silence

Found by a model that tested the video fixes. After a 14 s stall of MPEG-TS, 6 to 17 AAC packets were in no segment.

## Cause

Two fixes met. One [fills a session's end with silence](bug-audio-hole-at-session-end.md), and the other continues a session after its timeout. The lagging audio then overlapped the silence, and was dropped.

## Fix

A session that can be continued gets no final silence.

## Test

`TimedOutSessionTest.NoSilenceReplacesTheAudioThatMayStillFollow` failed before the fix.

## Cost

A session that timed out and was never continued could again end with a hole in its audio. [That](bug-timed-out-session-lacks-audio.md), and
[misordered B-frames](bug-continued-session-misorders-pictures.md), have their own entries.

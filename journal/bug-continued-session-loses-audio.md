# A continued session replaced acknowledged audio with silence

Found by a model that tested the video fixes. After a 14 s stall of MPEG-TS, 6 to 17 AAC packets were in no segment.

## Cause

Two fixes met. One [fills a session's end with silence](bug-audio-hole-at-session-end.md), and the other continues a session after its timeout. The lagging audio then overlapped the silence, and was dropped.

## Fix

A session that can be continued gets no final silence.

## Test

`TimedOutSessionTest.NoSilenceReplacesTheAudioThatMayStillFollow` failed before the fix.

## Cost

A session that times out and is never continued can again end with a hole of up to 1 s in its audio.

## What remains

A continuation can also misorder up to two B-frames in transcoded renditions, because the timeout flushes the pictures that follow them. Keeping `awaits_picture`
was considered and not tried: it would lose those pictures whenever the session is not continued. A fix must defer them, and flush them when the continuation expires or another session begins.

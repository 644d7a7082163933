# A timed-out session's last segment had no audio

Found by a model that tested the running system. `vmesh publish` was killed while its audio lagged; the last segment had no audio, and a hole of 0.93 s followed.

## Cause

A session that could be continued got [no final silence](bug-continued-session-loses-audio.md), since the silence displaced its late audio.

## Fix

It gets the silence if the segment has no audio, or if the client closed its connection and did not resume. That silence no longer advances the track's
end time, so a continuation keeps every late packet.

## Tests

`tests/bugs/video/timed-out-session-lacks-audio.py` failed before. `LaggingAudioTest` guards the rule.

## Cost and failed attempts

If such a session is continued after all, its late audio has the same timestamps as up to 1 s of that silence. A client that vanishes without closing can still
leave a hole of up to 1 s, in a segment that has both tracks.

The first attempt always added silence, and began the continuation with a discontinuity. A decoder that restarts there lost `source` up to the next keyframe.

# vmesh publish exited after a 12 s outage

## Symptom

Found by a model that followed up earlier testers' leads. After the outage the command got `session_closed` and exited 1. 148 of 720 pictures were
saved, although it held the rest.

## Cause

Replicas end a session 10 s after its last frame, so that its last GOP is listed. The client waits for 30 s, but had no way to go on.

## Fix

A timeout records its epoch in `FrameState.timeout_epoch`. The client starts a new session with `previous_session_id`. The node reads the log's tail,
and claims it conditionally, as a backup does, so it never replaces a newer publisher. Another session, `channel end` or a merge forbids the
continuation, and the key is checked as for any `HELLO`.

An H.264 session continues at the next frame, within the GOP. Transcoders therefore keep their keyframe's index while the field is set, and a replica
clears it after 30 s, so that the GOP is trimmed and the channel idles. A synthetic session starts at index 0, after a discontinuity.

## Tests

`TimedOutSessionTest.*` failed before, and `test_publish_continues_a_session_that_has_timed_out` fails on 0.3.0.

## Cost and alternatives

An H.264 channel whose native publisher vanished idles 30 s later, after one more epoch. The timeout flushes the encoders, so a transcoded
rendition can [misorder B-frames there](bug-continued-session-misorders-pictures.md). Reopening the old id was rejected, because its final index would no longer
be final. Restarting at a keyframe would have lost or repeated up to a GOP. The claim is the existing conditional one, so the Spin model is unchanged.

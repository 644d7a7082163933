# Audio that ended before the video left a hole

Found by a model that tested video. A 0.8 s hole before the next session froze the low-latency page for 10 s.

## Cause

The packager keeps 1 s free for late audio, and did not know that a segment was its session's last.

## Fix

The frame log marks that segment with `ends_audio`, as it does one without audio before a discontinuity. Silence then fills a hole of over 0.1 s. A segment in a pause of
the audio now also waits for the next frame, since it may be the last.

## Test

`IrregularInputTest.SilenceFillsTheAudioUpToTheEndOfASession` failed before the fix.

## Cost

One frame of delay for segments in a pause of the audio.

## A mistake

The first version measured the hole only against the last presentation time. With B-frames it then added silence to a broadcast whose tracks were cut off together,
and `test_playback.py` failed. Audio that reaches the last decoding time now counts as complete.

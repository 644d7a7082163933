# After an audio pause of over 10 s in MPEG-TS, audio from before the pause was played at its end

Found by a model that tested the fixes of video. The three AAC frames of the last PES packet before a 12 s pause were played 12.1 s late.

## Cause

ffmpeg writes that packet only when the audio resumes. Its timestamp was over 10 s behind the video, so `Timeline::map_timestamp` took it for a jump, and continued at the video's time.

## Fix

A packet that continues its own track keeps its time if the track then steps forward, or stops within 0.5 s. Silence has already replaced it, as after a shorter pause.

## Tests

`video/long-audio-pause-replays-late-packets` failed before. `NormalizerTest.AudioThatArrivesAfterALongPauseKeepsItsTime` also covers audio that never resumes.

## Cost and alternatives

None known: such a packet already waited for the lookahead. Trusting every timestamp that continues its track would silence for good a sender whose audio clock pauses with the audio.
`NormalizerTest.AudioWhoseClockPausedWithItResumesAtTheVideoTime` guards that.

# After an audio pause of over 10 s in MPEG-TS, audio from before the pause is still played at its end

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `video/long-audio-pause-replays-late-packets` shows it, as an expected failure.

- **Seen:** the three AAC frames of the last PES packet before the pause are played 12.1 s late (34.1 s after a 34 s pause). No packet is missing.
- **Promise:** P26, VID-8. src/base/source/README.md says that silence replaces such audio.
- **Trigger:** ffmpeg's MPEG-TS, by `vmesh publish` or SRT, whose audio pauses for over 10 s while the video continues.
- **Cause (from the code):** f694729 fixed only the frames without a timestamp. The late packet's own timestamp is over `kMaxPause` behind the video, so `Timeline::map_timestamp` takes it for a jump and continues at the video's time.
- **Frequency:** 5 of 5. **Control:** one frame per PES packet holds, and so do pauses of 1 to 5 s.
- **0.3.0:** yes.
- **Rank:** 2, at the low end: 64 ms of audio.

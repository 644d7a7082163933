# A timed-out session's last segment has no audio (1db1e7f reopens audio-hole-at-session-end)

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/video/timed-out-session-lacks-audio.py` shows it, as an expected failure.

- **What a user sees:** the last segment has no audio in any rendition, and there is a hole of 0.93 s before the next session. I did not run the page.
- **Trigger:** `vmesh publish` is killed while the audio is behind the video, and the session is not continued. The script withholds the audio's last 0.6 s. ffmpeg's unchanged MPEG-TS left a hole of 0.19 s.
- **Cause:** `allow_continuation` (`src/protocol/log/sessions.cc`) clears `ends_audio`. `journal/bug-continued-session-loses-audio.md` admits a hole as a cost, but `src/base/source/README.md` still promises both tracks in every segment.
- **Runs:** 3 of 3. **Control** (a normal end): holds, 1 of 1. **0.3.0** has it too.

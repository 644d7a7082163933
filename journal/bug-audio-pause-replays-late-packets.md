# After a pause of MPEG-TS audio, old sound played seconds late

Found by a model that tested clients; 0.3.0 has it too. After a 5 s pause, 7 AAC frames from before it played 5.06 s late, and 3 frames that were on time were dropped.

**Cause.** ffmpeg writes the last PES packet before a pause only when the audio resumes, and only its first frame has a timestamp. `Timeline` took the audio for a track that joins the video, and gave the other frames the video's time.

**Fix.** An audio frame without a timestamp follows its predecessor.

**Test.** `video/audio-pause-replays-late-packets`, in CI, failed before the fix.

**Cost.** None. Those frames arrive after their time, so [silence has replaced them](bug-late-audio-becomes-silence.md).

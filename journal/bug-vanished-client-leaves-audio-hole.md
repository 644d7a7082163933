# A native client that vanishes can leave 1 s without audio

**Open.** Known from [the fix for timed-out sessions](bug-timed-out-session-lacks-audio.md). `video/vanished-client-leaves-audio-hole` shows a hole of 1.05 s, and none if the client closes its connection.

- **Cause:** the packager keeps 1 s free for late audio. The last segment is due 15 s after the last frame (P7), and the client may return with that audio for 30 s.
- **Attempts:** final silence in every such segment [displaced the late audio](bug-continued-session-loses-audio.md), and would now overlap it. Starting the continuation with a discontinuity lost `source` up to its next keyframe.
- **Not tried:** putting the silence before the audio of the next session's first segment, when no continuation can follow.

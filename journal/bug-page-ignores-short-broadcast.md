# The player page does not play a broadcast of 3 s until its end

**Open.** It was a lead from an earlier test. The page reads "Off air", and shows no picture until `channel end` or the next session. `tests/bugs/video/page-ignores-short-broadcast.py` shows it, as an expected failure.

**Cause.** `initialLiveManifestSize: 3` makes hls.js wait for three segments of a live playlist.

**Failed attempts.**

- The page lowered that to 1 once the playlist had not advanced for 6 s. That [skipped and repeated pictures](bug-page-repeats-short-broadcast.md), and was undone.
- It also set the playlist's `startTimeOffset` to 0, and replaced the join at the third segment by the later check of the variants. Playback still began at frame 58, or 107 with parts, and one of three runs later went back by 83 frames.

# With parts, the page lost the first GOP of a session without B-frames

After an encoder with `-tune zerolatency` restarted, the page showed picture 0, and then picture 60. It showed in 2 of 2 runs with parts, and 0 of 2 without.

**Cause.** The buffered range ended one picture after the keyframe, so the `SourceBuffer` had dropped the rest, and not the decoder as in [the earlier bug](bug-page-skips-segment-after-off-air.md).
The old session's audio outlasts its video by 27 ms. The new keyframe is appended first, and then audio that starts before the old session's last packet. Media Source Extensions treat that step back as a discontinuity, after which every track needs a keyframe.
With B-frames the keyframe's decoding time is later, so the audio comes first. That order is inferred from the ranges and from the effect of the fix.

**Fix.** The page calls `SourceBuffer.abort()` when it requests the first media after a discontinuity, which forgets the last decoding times. Both runs then showed the GOP.

**Not fixed.** Other players of parts can lose the same pictures. A node could prevent it only by dropping or moving audio, or with a separate audio fragment before the first picture.

# A splice with a new audio format splits the GOP if its timestamps overlap

**Open.** Found by a model that tested [the keyframe's wait for its audio](bug-audio-change-splits-gop.md). `video/overlapping-splice-splits-gop` is the expected failure. Release 0.3.0 has it too.

**How it shows.** An MPEG-TS feed changes from stereo to 5.1 at a keyframe, and its second part starts 45 to 100 ms early. `source` gets a discontinuity 11 frames into the GOP, and 49 pictures cannot be decoded. Offsets of -20, 0, 30 and 100 ms hold.

**Probable cause, from reading.** The new format's first packet ends the wait, but the timeline still holds or drops that overlapping audio. The keyframe is released without it.

**Left to try.** End the wait only when the timeline releases a packet of the new format. That was not tried.

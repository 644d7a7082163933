# A splice with a new audio format split the GOP if its timestamps overlapped

Found by a model that tested [the keyframe's wait for its audio](bug-audio-change-splits-gop.md). Release 0.3.0 has it too.

**How it shows.** An MPEG-TS feed changes from stereo to 5.1 at a keyframe, and its second part starts 45 to 100 ms early. `source` gets a discontinuity 11 frames into the GOP, and 49 pictures cannot be decoded. Offsets of -20, 0, 30 and 100 ms hold.

**Cause.** The new format's first packet ends the wait, but the timeline drops that overlapping audio. The keyframe is released without it.

**Fix.** The timeline keeps the first packet of a new format, and drops later ones instead. A longer wait would have needed the timeline's decision before the keyframe leaves it.

**Test.** `IrregularInputTest.AudioFormatThatChangesAtAnOverlappingSpliceChangesAtItsKeyframe` has overlaps of 45 to 240 ms, and failed before. It replaces the script, which passed.

**Cost.** One AAC frame plays late by the overlap, at most 310 ms.

# Live fragmented MP4 lost audio if its tracks had fragments of different lengths

Found by a model that tested clients; 0.3.0 has it too. GStreamer's `mp4mux fragment-duration=3000` with a 2 s GOP lost 51 audio packets in 12 s. The reverse case, 4 s of video with 1 s of audio,
turned up during the fix: it gave 18 black pictures and a repeated one.

**Cause.** `Mp4Interleaver` waited for the other track only until the pipe was idle for 100 ms. The packager then filled the gap, and the late packets had no place.

**Fix.** A packet that leads the other track by over 0.5 s waits up to 5 s for it. After that timeout the track counts as paused until its next packet. Unlike RTMP, MP4 declares its tracks and is sent in fragments, so a late track is
far likelier than a pause.

**Test.** `IrregularInputTest.LiveMp4WaitsForTheTrackWithLongerFragments`, for each track, fails with the earlier program. `video/long-audio-fragments-become-silence` passes.

**Cost.** A real pause of one track in piped MP4 stalls the other once, for 5 s. Fragments whose lengths differ by more than that still lose media.

**Mistakes.** The first test passed without the fix, because the fixture's `-movflags faststart` overrode its fragmentation. The second compared serialized frames, but the grouping of audio packets may differ with timing.

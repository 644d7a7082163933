# Timestamp jitter paused a rendition, which never resumed

Found by a model that tested storage.

**How it showed.** At 30 fps, every seventh picture was stamped 30 ms late. An idle node logged `load=8.4 cores` and paused 720p, which was still paused 40 s after the jitter.

**Causes.**

1. The frame rate was the inverse of one frame's duration, so an interval of 3 ms meant 240 fps, and eight times the load.
2. A paused primary reads no frames, so it kept that rate, and never fitted again.

**Fix.** `update_frame_rate` keeps a moving mean of the intervals, over half a second or 32 frames. The mean of the current segment was considered first, since it needs no new field. It
would follow a rise from 2 to 30 fps a second late, and the backlog, which is frames divided by that rate, would pass for an overload meanwhile.
The first version also averaged a fall from 30 to 4 fps, so a rendition that had just resumed was paused again, as `test_rendition_returns_inside_a_gop_after_a_long_pause` showed.
A gap in the timestamps was the wrong guess for that; they had none. A frame of over 100 ms now lowers the rate at once, unless it ends a burst. Without that exception a test of bursts had to be weakened, which a reviewing model rejected.
Replicas put the current rate into their heartbeat replies to a paused primary, or 0 if the session has no video.

**Tests.** `FrameRateTest.IgnoresLatePictures`, `FrameRateTest.AveragesBurstsOfTimestamps`, `PausedLoadTest.RenditionResumesWhenTheFrameRateFalls`.

**Cost.** Six bytes in each frame record of an H.264 channel.

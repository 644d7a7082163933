# One burst of timestamps paused a rendition without overload

Found by a model that tested the running system. It was new since 0.3.0.

**How it showed.** After a 2 s stall, a 30 fps sender stamped its 60 queued pictures with their send time. The cluster's only channel needed 2.1 of a node's 4 cores, and its top
rendition was paused with `load=4.85` to `8.61 cores`, in 5 of 5 runs.

**Cause.** `update_frame_rate` forgot the gap within 32 frames, so the intervals of 1 ms gave 70 to 120 fps.

**Fix.** `FrameState.unassigned_gap` keeps up to 10 s of a gap, and shorter intervals than the mean use it up first. Regular frames make it decay.

**Failed attempt.** Spreading only a long interval still gave `load=4.16`: `FrameBuilder` fills the gap with hold frames if audio continues, so no interval is long. Their time now counts too.

**Tests.** `FrameRateTest.IgnoresTheBurstAfterAStall`, `FrameRateTest.IgnoresABurstAtTheStartOfASession`, `UpdateFrameRateTest.IgnoresTheBurstAfterHoldFrames`, and
`tests/bugs/video/timestamp-burst-pauses-rendition.py`.

**Cost.** Up to six bytes in a frame record of an H.264 channel. A real rise of the frame rate right after a gap is noticed later, when the gap is used up.

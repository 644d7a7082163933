# One burst of timestamps pauses a rendition without overload

**Open.** Found by a model that tested the running system. `tests/bugs/video/timestamp-burst-pauses-rendition.py` shows it, as an expected failure.

- **What a user sees:** the cluster's only channel needs 2.1 of a node's 4 cores (declared cost), and its top rendition is paused with `load=4.85` to `8.61 cores`. The script checks the node's event. In the one run that I timed, the pause lasted 0.65 s. With bursts every 0.5 or 1 s from the start, it lasted 7.6 s (one run each).
- **Trigger:** after a 2 s stall, a 30 fps sender stamps its 60 queued pictures with their send time, as with wall-clock timestamps.
- **Cause (from reading):** `update_frame_rate` (`src/protocol/ingest/frame_rate.cc`) clamps the gap to `kMaxFrameDuration` and forgets it within 32 frames, so the intervals of 1 ms give 70 to 120 fps.
- **Runs:** 5 of 5. **Control** (the same arrival times, with capture timestamps): holds, 2 of 2. **0.3.0:** holds, 2 of 2.
- **Failed attempt:** spreading a long interval over the burst after it still gave `load=4.16`. From reading, `FrameBuilder` fills the gap with hold frames, so no interval is long. Their time must be credited to the burst too.

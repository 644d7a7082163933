# `vmesh publish` still misorders B-frames when it continues after an outage of a busy uplink

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `video/slow-uplink-outage-misorders-pictures` shows it, as an expected failure.

- **Seen:** after a 14 s outage, `publish` continues and exits 0. `source` is correct, but transcoded renditions show, for example, `0-140 144 141-143 145-359`.
- **Promise:** P26, ING-8. The README lists this for native clients, without a test, and adds that `vmesh publish` sends each group at once. That does not protect it.
- **Trigger:** the uplink's rate is 1.1 to 1.3 times the bitrate, so that a group takes time to arrive, and the outage exceeds the session's timeout. It also showed once without a rate limit, in 1 of 4 publishers stopped for 17 s with SIGSTOP.
- **Cause (from the code):** the node commits the frames of an incomplete group, and the timeout makes the transcoders output its P-frame.
- **Frequency:** 2 of 2 runs with the script's 6 channels; 2 of 4 with 3 channels at 1.3 times. **Control:** a 5 s outage holds (2 of 2).
- **0.3.0:** unknown: the script's setup fails there.
- **Rank:** 2.

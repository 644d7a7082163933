# An SRT caller that is gone still replaces a later publisher when its node returns

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `video/closed-srt-caller-fences-after-outage` shows it, as an expected failure.

- **Seen:** an encoder gives up on a node, and connects to another one. When the first node returns, the working publisher is disconnected with `fenced`, and the channel has no publisher.
- **Promise:** P21, SRT-1.
- **Trigger:** (a) the first node has no peer links for under 3 s, and the caller closes; (b) the node is paused, the caller is killed, and the node resumes within libsrt's 5 s timeout.
- **Cause (from the code):** d602188 abandons the HELLO only if the node has been silent for 1 s and the socket is `SRTS_BROKEN`. In (a), `KEEPALIVE` renews `answer_time` in `Broadcaster::run_attempt`. In (b), the socket is not broken yet.
- **Frequency:** (a) 3 of 3, (b) 3 of 3. **Control:** without the node's fault, both hold.
- **0.3.0:** yes.
- **Rank:** 2.

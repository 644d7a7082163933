# After `channel recover` on air, listed parts of the unfinished segment answer 503

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/delivery/recover-open-parts-503.py` shows it, as an expected failure.

- **What a user sees:** parts 2.0 and 2.1, which the survivor listed and served, answer 503 `unavailable` 15 s after the recovery. In two H.264 runs such parts were still not served after both lost replicas returned.
- **Trigger:** a low-latency channel loses two replicas within a segment, and is recovered.
- **Cause:** an archive serves a part only from its saved segment (`MediaResponder::decide_segment`, `src/protocol/delivery/media_responder.cc`), and nothing finishes the open segment of a recovery's archive.
- **Frequency:** 2 of 2 at f84e3d5, and 2 of 2 with H.264. 0.3.0 has it too (1 of 1).
- **Control:** the 6 parts of the last finished segment answer 200.

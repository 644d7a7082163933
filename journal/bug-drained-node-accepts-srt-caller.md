# A drained node accepts an s=KEY SRT caller, and closes it without any reason

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/video/drained-node-accepts-srt-caller.py` shows it, as an expected failure.

- **What a user sees:** the handshake succeeds, ffmpeg then exits 1, and `channel show` has no `last_refusal`.
- **Trigger:** `node drain`, then a caller with a valid key at that node.
- **Cause (from reading):** `Gateway::admit_publisher` now checks only the key, and `NodeLink::check_stream_key` ignores `unavailable`. The journal admits the late close as a cost.
- **Runs:** 3 of 3. **Control** (no drain, a wrong key): rejected and recorded, 1 of 1. **0.3.0** rejects the handshake, 2 of 2, and also records no `last_refusal`.

# A drained node accepted an SRT caller, and closed it without a reason

Found by a model that tested the running system: the handshake succeeded, ffmpeg exited 1, and `channel show` had no `last_refusal`.

- **Cause:** the node's answer to the gateway ignored the drain. The gateway also admitted an `s=KEY` caller after any `unavailable`, which it took for an undecided key.
- **Fix:** a draining node answers `unavailable` for both URL forms, and the gateway rejects the handshake with reason 1503. The node accepts an undecided key explicitly, and `HELLO` decides.
- **Tests:** `SrtSessionTest.DrainingNodeRefusesTheHandshake` and `tests/bugs/video/drained-node-accepts-srt-caller.py` failed before.

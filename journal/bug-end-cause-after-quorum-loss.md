# `last_end` is wrong after a lost quorum

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/end_cause_after_quorum_loss.py` shows it, as an expected failure.

- **Trigger:** Two replicas are paused until the node disconnects a healthy RTMP publisher.
- **Got:** `broadcaster_gone`.
- **Runs:** 3 of 3, several at a time. The control (a 1 s pause, then `channel end`) holds.

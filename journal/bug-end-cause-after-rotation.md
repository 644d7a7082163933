# `last_end` is wrong after `rotate-key`

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/end_cause_after_rotation.py` shows it, as an expected failure.

- **Trigger:** `rotate-key` while `vmesh publish` runs.
- **Got:** `broadcaster_gone`.
- **Runs:** 3 of 3, several at a time. The control (`channel end`) holds.

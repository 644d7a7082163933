# `last_end` is wrong after a killed encoder

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/end_cause_after_encoder_kill.py` shows it, as an expected failure.

- **Trigger:** ffmpeg gets SIGKILL while it publishes over RTMP.
- **Got:** `broadcaster_ended`, as after an unpublish.
- **Runs:** 3 of 3, several at a time. The control (SIGINT) holds.

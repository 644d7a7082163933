# A publisher's backlog leaves a lasting delay

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/backlog_leaves_lasting_delay.py` shows it, as an expected failure.

- **Trigger:** A new RTMP session sends a 25 s backlog, and continues in real time.
- **Got:** The delay stays at 14.9 s or more for the 20 s observed.
- **Runs:** 3 of 3, several at a time. The control (a 5 s backlog) holds.

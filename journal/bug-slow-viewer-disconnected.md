# A viewer that reads slowly is disconnected

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/delivery/slow-viewer-disconnected.py` shows it, as an expected failure.

- **Trigger:** A viewer reads a 1.5 MB segment at 16 kbit/s, with an MTU of 1,500. It also showed at 32 kbit/s, but not with `SO_RCVBUF` at 16 KiB (one run each).
- **Got:** 705,257 of 1,500,832 bytes.
- **Runs:** 3 of 3, several at a time. The control (128 kbit/s) holds.

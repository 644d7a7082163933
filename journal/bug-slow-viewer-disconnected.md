# A viewer that reads slowly is disconnected

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/delivery/slow-viewer-disconnected.py` shows it, as an expected failure.

- **Trigger:** A viewer reads a 1.5 MB segment at 16 kbit/s, with an MTU of 1,500. It also showed at 32 kbit/s, but not with `SO_RCVBUF` at 16 KiB (one run each).
- **Got:** 705,257 of 1,500,832 bytes.
- **Runs:** 3 of 3, several at a time. The control (128 kbit/s) holds.

## An attempt that fixed only one cause

Only a successful write renewed the 30 s timeout, and a socket becomes writable only after much of its buffer is sent. The timeout now follows the kernel's last data and acknowledgement (`TCP_INFO`).
`KeepsClientThatReadsLessThanTheSendBufferPerTimeout` failed before that change.

The guess that this was the script's cause was wrong: it still gets 705,257 bytes, at 16 and at 32 kbit/s. The client's receive window probably stays closed for over 30 s, which the server cannot tell
from a client that has stopped. No capture has confirmed that.

The change was reverted, because its test failed once under ThreadSanitizer on a saturated machine.

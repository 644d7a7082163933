# An immediate RTMP reconnection loses the closed session's last frames

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/ingest/quick_reconnect_loses_closed_session.py` shows it, as an expected failure.

- **Trigger:** A publisher closes, waits for the node to close too, and connects again within milliseconds. Likely cause, from reading: `src/io/net/ingest_server.cc` (lines 231 to 240) erases the connection at EOF, before its last frames commit, and the new session replaces them.
- **Got:** 146 to 149 of 150 pictures in `source`, over ten sessions. Sessions of three pictures, sent in a burst, were lost whole (78 or more of 80).
- **Runs:** 3 of 3, several at a time. The control (it waits for each session's segment) holds. Release 0.3.0 has it too (one run, 148 pictures).

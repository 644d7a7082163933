# An abandoned `HELLO` fenced a live publisher

A lead from reading, which a model reproduced while fixing ingest. An SRT caller at a paused node gave up, and the encoder connected to another node. When the first node resumed, the live publisher got `fenced`.

- **Cause:** the gateway kept its connection to the node open for 10 s after its caller had closed, so the node took the `HELLO` for a new publisher. A native client that closes was tried too, and fences nothing.
- **Fix:** before `READY`, the gateway closes that connection once its caller is gone and the node has been silent for 1 s.
- **Test:** `tests/bugs/video/abandoned-srt-caller-fences-publisher.py` failed before.
- **Cost:** a caller that connects and closes within one stall of its node is not saved. A killed caller counts as connected for SRT's 6 s timeout.

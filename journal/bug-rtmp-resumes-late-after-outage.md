# RTMP resumes late after an outage of its TCP path

**Open.** Found by a model that [checked the promises](promise-check.md): an outage of 4 s gave up to 10 s between segments. No frame is lost. `ingest/rtmp_resumes_late_after_outage` shows it.

- **Cause:** the sender's kernel doubles its retransmission timeout, so on loopback it next sends 6.4 s after the outage began. The frames are in that kernel. If only the node's peer links are cut, the next segment follows in 0.1 s.
- **Failed attempt:** between two plain Linux sockets, the receiver sent a byte every 100 ms after the outage, as an RTMP ping would. The gap was 6.5 s with and without it.
- **Avoiding it:** use a backup publisher in another cabinet, or `vmesh publish`.

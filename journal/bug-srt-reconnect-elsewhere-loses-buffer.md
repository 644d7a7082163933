# An SRT reconnection to another node dropped the closed caller's latency buffer

Found by a model that looked for other forms of [the paced session's loss](bug-reconnect-loses-paced-session.md). With a latency of 2 s, 150 of 180 pictures were saved.

- **Cause:** only the gateway knew that its caller had closed, so the node reported no backlog.
- **Fix:** the gateway then sends `KEEPALIVE`, and its node reports a backlog until the session's last frame.
- **Tests:** `video/srt-reconnect-elsewhere-loses-buffer` failed before. `ClosedSessionTest.ReconnectionWaitsForAnAnnouncedEnd` guards the node's part.
- **Cost:** the next publisher waits for that latency, as it already did at the same node.

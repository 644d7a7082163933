# An SRT caller's reconnection lost the previous call's buffered pictures

Found by a model that looked for [the same mistake as in RTMP](bug-quick-reconnect-loses-closed-session.md).

**How it showed.** A caller with a latency of 2 s closed, and called again at once. 66 of its 90 pictures were saved.

**Cause.** The new call's claim fenced the closed one while libsrt still held its last packets for the latency.

**Fix.** The gateway sends `HELLO` only after the channel's closed callers have ended their sessions.

**Test.** `video/srt-reconnect-loses-buffer` failed before, and passes.

**Cost.** The new call waits for up to the old one's latency.

# A new connection drops the rest of a closed session that the node paces

**Open.** Found by a model that tested [the fix of quick reconnections](bug-quick-reconnect-loses-closed-session.md). Release 0.3.0 has it too. `tests/bugs/ingest/reconnect_loses_paced_session.py` shows it.

- **Trigger:** two ffmpeg commands without `-re` send 16 s and 2 s to one node. Both exit with 0, and about 400 of 540 pictures are saved. The lost ones were not acknowledged.
- **Cause:** the pacer has paused the first connection, so its close is unread behind its data, and the session counts as live.
- **Not built:** `POLLRDHUP` shows the close only if the rest fits the receive buffer, and the new publisher would then wait for all of that media, which is minutes at a low bitrate.

# A new connection dropped the rest of a closed session that the node paced

Found by a model that tested [the fix of quick reconnections](bug-quick-reconnect-loses-closed-session.md). Two ffmpeg commands without `-re` sent 16 s and 2 s. Both exited with 0,
and about 400 of 540 pictures were saved, or 370 if the second used another node. Release 0.3.0 has it too.

## Cause

The close of the first connection was unread behind its data, so its session counted as live. Another node knew nothing of that data at all.

## Fix

A session that the node pauses, or whose input is over twice as fast as real time, reports a backlog to the replicas (`BacklogReporter`). A new main publisher waits for it, and the first
node then reads ahead of the pacer. If it reaches the close, the frames are saved first. If the sender slows to real time, or sends another 16 MiB or 120 s, or [for another 2 s](bug-fast-publisher-delays-replacement.md), it is still connected, and is replaced.

## Tests

`ClosedSessionTest.ReconnectionWaitsForUnreadFrames`, `ingest/reconnect_loses_paced_session` and `ingest/reconnect_elsewhere_loses_burst` failed before. Three more tests of `ClosedSessionTest` bound the wait for a
live publisher and for a lost node.

## Cost and alternatives

The new publisher waits for the closed one's media in real time, for up to 2 minutes; `channel end` or `rotate-key` ends that. Replacing a live publisher at the pacer's limit took 1.5 to 2.4 s instead of 0.1 s, and 4.6 s with 6 Mbit/s of filler, which the byte limit does not count. One whose file ends within the
read-ahead counts as closed. A session with a backlog polls the replicas every 50 ms. `vmesh publish` does not wait.

`POLLRDHUP` shows the close only if the rest fits the receive buffer. Saving the rest at once would let each new connection bypass the pacer.

# An immediate reconnection lost the closed session's last frames

Found by a model that tested the running system: ten RTMP sessions in a row saved 146 to 149 of 150 pictures, and short bursts were lost whole.
The search for the same mistake found it in SRT, where a caller with a latency of 2 s saved 66 of 90 pictures.

## Cause

The new connection's claim fenced a session whose input had ended, but whose last frames were still in the writer's batch, behind the pacer, or in libsrt's latency buffer.

## Fix

A new `BufferedSession` claims the log only when no session of its channel at that node is closing. A closing session sends its batch at once, which
precedes the three exchanges of a claim from another node. The SRT gateway sends `HELLO` only after the channel's closed callers have ended their sessions.

## Tests

The three reconnection tests of `ClosedSessionTest`, and `tests/bugs/video/srt-reconnect-loses-buffer.py`, failed before.

## Cost and alternatives

`READY` waits for the closed session's end: about three round trips, or SRT's latency. A first draft limited that wait to 1.5 s, which the pacer can exceed.
A publisher at another node still replaces a session whose node is cut off: no replica knows of those unacknowledged frames. It [waits for those that the pacer delays](bug-reconnect-loses-paced-session.md).

# An SRT caller that was gone replaced a later publisher when its node returned

Found by a model that tested [the fix for abandoned callers](bug-abandoned-srt-caller-fences-publisher.md). An encoder gave up on a node that was cut off or paused, and connected to another one.
When the first node returned, the working publisher got `fenced`. Release 0.3.0 has it too.

## Cause

Publishers were ordered by their claims, and the stalled node claimed last. The gateway withdrew a `HELLO` only if the node was silent and libsrt had noticed the caller's end.

## Fix

They are ordered by their connections. A session's first record has the age of its connection, and replicas report the current age. A new RTMP or SRT session is `fenced` if the open session's publisher connected
over 500 ms after it. The gateway sends the time of the handshake, since a paused node reads the `HELLO` late. No two hosts' clocks are compared.

## Tests

`ClosedSessionTest.OnlyTheLaterOfTwoConnectionsReplacesTheOther` and `video/closed-srt-caller-fences-after-outage` failed before.

## Cost and alternatives

Ages are kept in memory, so after a replica's restart the last claim can still win. Withdrawing the `HELLO` of every closed caller would drop a short session that has no successor, and misses a killed caller for 6 s.
Comparing with the session's start alone would refuse the later of two publishers that wait out the same outage.

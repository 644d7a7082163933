# A connected publisher above twice real time delayed its replacement

Found by a model that tested [the wait for a closed session's backlog](bug-reconnect-loses-paced-session.md), which caused it. With an encoder at 2.5 times real time, a new connection got no answer for 85 s. No release has it.

## Cause

The read-ahead had limits in bytes and in media time, but none in wall time. A steady sender reached them after 120 s / (rate - 1).

## Fix

The read-ahead ends after 2 s. Frames that were in socket buffers at its start are read by then.

## Tests

`ClosedSessionTest.ReconnectionReplacesAPublisherAboveTwiceRealTime` and `ingest/fast_publisher_delays_replacement` failed before.

## Cost and alternatives

Such a publisher is replaced after about 3 s, which includes one lease for the report to expire. Release 0.3.0 takes under 1 s. Only reading tells a closed sender from a connected one, so a shorter limit would drop more closed sessions' frames.
A closed sender whose link needs over 2 s for its send buffer counts as connected, and loses the unacknowledged rest. A higher threshold for a burst's rate would only move the long wait to faster senders.

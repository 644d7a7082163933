# A session that the replicas had forgotten began again at frame 0

## Symptom

From the journal, where it was a known limit. On the real programs, a session with 30 acknowledged frames resumed after `channel recover` without a
survivor, and got `READY 0`.

## Cause

No disk remembered the session, so it looked new. Only the client knows otherwise.

## Fix

`HELLO` has an optional `acknowledged_count`, which `vmesh publish` sends. A session with a count above 0 is never begun, and gets `session_closed`.
That also covers a session older than the 64 that replicas remember.

## Tests

`SessionTest.ForgottenSessionWithAcknowledgedFramesDoesNotRestart` failed before.

## Cost and alternatives

The check follows the grant, since a check before it would slow every failover, so a live publisher has to resume once.

## Why it stays open for a client without that field

`ingest/forgotten_session_resumes` shows that case. Such a client must compare `READY` with its last `ACK`. No node can do better:

- Its `HELLO`, an unknown id with an `attempt` above 0, equals that of a new session whose first connection failed. Refusing both breaks every client of 0.3.0 that starts during an outage.
- Telling them apart needs the set of all ended ids. Clients choose those at random from 2^53 values, so the set grows without bound, against P22. A longer list only moves the limit, and a Bloom filter of fixed size
  ends up refusing new sessions.
- After a recovery without a survivor, no disk has that set at all.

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

A client that omits the field must still compare `READY` with its last `ACK`: its `HELLO` equals that of a new session whose first attempts failed, so
no node can refuse it. Remembering more than 64 sessions only moves the limit, because clients choose random 64-bit ids and the list travels in every epoch's first record; a Bloom filter
would refuse new sessions. That case stays open, as `tests/bugs/ingest/forgotten_session_resumes.py`. The check follows the grant, since a check before it would slow every failover, so a live publisher has to resume once.

# A revoked backup stayed on air

## Symptom

Found by a model that tested ingest. A backup sent 180 s of media at once. After `rotate-key` it was disconnected, but its media kept going on air,
the new key's publisher had to wait, and `channel end` timed out.

## Cause

Only the writer was paced, so a waiting publisher could fill its 48 MiB buffer. A session that was refused still played that buffer out in real time.

## Fix

A second pacer limits what enters the buffer, with or without a writer. That alone is not enough, because a slow start earns up to 120 s of backlog.
So a rotation discards the frames that are not yet in the log, and forbids a takeover, also after the connection has closed. `channel end` gives the
buffer 2 s.

## Tests

`BackloggedBackupTest.*`, `BufferedSessionTest.WaitingPublisherIsPaced` and `RevokedBackupDoesNotTakeOverAfterItsEnd` failed before.

## Cost and alternatives

`channel end` drops unacknowledged frames that are more than 12 s ahead of real time, and their publisher gets `session_closed`. Appending them at
once would have dated the next broadcast minutes ahead.

# Each resumption restarted the session timeout

## Symptom

Found by a model that tested ingest. A client that resumed every 5 s without a frame kept 30 acknowledged frames unlisted for 45 s.

## Cause

The node counted silence from `READY`, and the replicas' timeout applies only without a lease.

## Fix

While a resumed session has no new frame, its node asks the replicas for the age of the last one, and ends the session once a quorum says 10 s. A
client that returns just then must still get its backlog in, so the first two resumptions since a frame have 2 s each. `FrameState.resume_count`
counts them.

## Tests

`SessionTest.ResumptionsWithoutFramesDoNotExtendSession` failed before.

## Cost and alternatives

The log already has the wall-clock time of the last frame, but a node whose clock is 10 s ahead would have ended every session that it resumed.

# `last_end` blamed the broadcaster for a lost quorum

Known from earlier runs; a model that tested the known limits reproduced it by pausing two replicas under a healthy RTMP publisher.

- **Cause:** a replica that ended a session at its timeout always wrote `broadcaster_gone`, although it could not know why the frames had stopped.
- **Fix:** an ingest node with a quorum records why a native connection closed, in `FrameState.disconnect_cause`, and ends an RTMP or SRT session itself. A session with no such record ends as `ingest_lost`.
- **Tests:** `ClosedSessionTest.LastEndNamesALostQuorum` failed before. `ChannelStatusTest.NamesLostIngestNodeAsCauseOfEnd` now expects `ingest_lost`.
- **Cost:** one record for each native disconnection, and a new value in the admin API.

# After the ingest node's loss, `channel end` kept the next publisher out for 10 s

Found by a model that tested [the fix of the end in an outage](bug-end-in-outage-drops-frames.md), which caused it.

**How it showed.** An RTMP publisher's node was killed, and the operator ended the broadcast. An encoder at a healthy node was refused twice, with a false report of a lost quorum.

**Cause.** Replicas applied the end only at the old session's timeout. Meanwhile `BufferedSession::advance_start` returned without updating its contact time, so its start timed out.

**Fix.** A new publisher's claim ends the wait: it would replace the old session without the command too.

**Tests.** `ingest/end_after_node_loss_refuses_publisher` showed it. `ClosedSessionTest.ChannelEndWithoutTheIngestNodeRefusesNoNewPublisher` guards it.

**Cost.** If the old node was only cut off, the new publisher fences its unacknowledged frames.

# `channel end` in an outage dropped received frames

Known from [channel-end.md](channel-end.md); a model that tested the known limits reproduced it. With the ingest node cut off for 3.5 s, 70 of 100 frames were saved.

## Cause

A replica ended the broadcast as soon as the lease was vacant, which fenced the frames that the ingest node delivered after the outage.

## Fix

If the publisher cannot resume elsewhere (`may_receive_frames`), replicas wait for the session's timeout. A returning `BufferedSession` takes the lease
without a claim, since claims are refused then, saves its buffer, and ends the broadcast itself.

## Tests

`BufferedSessionTest.ChannelEndInAnOutageSavesTheBuffer` and `tests/bugs/ingest/end_in_outage_drops_frames.py` failed before.

## Cost and alternatives

After the loss of such a publisher's node, `channel end` takes up to 10 s. A first draft waited for every publisher, and failed
`BroadcastEndTest.EndsWithoutTheIngestNodeAndThePrimary`. A resumable client keeps its frames and leaves a silent node within 600 ms, so nothing waits for it.

The first fix had two faults. A model that tested it found that the wait refused the next encoder for 10 s, with a false report of a lost quorum; a new publisher's claim now ends the wait
(`ClosedSessionTest.ChannelEndWithoutTheIngestNodeRefusesNoNewPublisher`). The script also still failed in half of its runs, even without `channel end`: a replica's recovery of an uncommitted tail, or the
lease's release, fenced the appends that were queued in the link. For an unresumable native client, both now wait for the recorded disconnection or the timeout. The script then held in 12 of 12 runs.

That wait was not enough. The script failed again in CI, at up to 49% steal time, and in one of two runs with an outage of 7.5 s: the frames' only copy was in the queues of the peer links, which guarantee no delivery.
A `TailResender` now keeps the uncommitted records of such a session for the session's timeout. It acquires the vacant log without a claim, and appends those that the tail lacks, unless another writer has
followed: a later `READY` voids them. Two tests of `UnresumableClientTest` failed before. It holds about 8 MiB at most for a channel, and a drain waits for it.

A power loss of all cabinets also lost 6.5 s despite a backup. That has no fix in the nodes: none ran to receive those frames, none was acknowledged,
and RTMP senders do not resend. `vmesh publish` does.

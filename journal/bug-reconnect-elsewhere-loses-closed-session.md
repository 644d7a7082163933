# A reconnection to another node drops the frames of a node that is cut off

**A [stated limit](../docs/limits.md#limits-of-the-design).** Found by a model that tested [the fix of quick reconnections](bug-quick-reconnect-loses-closed-session.md). Release 0.3.0 has it too. `ingest/reconnect_elsewhere_loses_closed_session` shows it.

- **Trigger:** an RTMP publisher closes while its node is cut off, and the next one connects to another node before the outage ends. 180 of 240 pictures are saved. The lost ones were not acknowledged.
- **Cause:** only the first node knows that it has frames, so the other's claim is granted.
- **Fixed part:** the same loss after a burst, at a node that the replicas can hear. That node now [reports its backlog](bug-reconnect-loses-paced-session.md).

## Why no fix keeps the other promises

Let the node fall silent at time 0, and the encoder connect elsewhere at once. In one run the node is dead. In the other it returns at 4 s with the only copy of some frames.
Until 4 s every other process gets the same messages in both runs, and so acts alike. P9 requires the first run to list the new session's media within 4 s, so the second lists it too.
Listed segments never change, so the returning frames could only follow media that is newer than they are.

A shorter wait saves only the outages that end within it, and delays each reconnection after a node's loss by as much. A backup publisher in another cabinet avoids the loss.

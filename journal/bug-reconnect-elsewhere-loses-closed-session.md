# A reconnection to another node drops a closed session's buffered frames

**Open.** Found by a model that tested [the fix of quick reconnections](bug-quick-reconnect-loses-closed-session.md). Release 0.3.0 has it too. `tests/bugs/ingest/reconnect_elsewhere_loses_closed_session.py` shows it.

- **Trigger:** an RTMP publisher closes while its node is cut off, or right after a burst, and the next one connects to another node. 180 of 240 pictures are saved. The lost ones were not acknowledged.
- **Cause:** only the first node knows that it has frames, so the other's claim is granted.
- **Why it is open:** replicas cannot tell a node that is cut off from a dead one. Waiting out a 4 s outage would delay every reconnection after a node's loss beyond P9's 4 s. No fix was tried for the burst.

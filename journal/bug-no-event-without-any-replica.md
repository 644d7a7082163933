# No event when every replica was lost

Only active replicas observed a channel's health, so the worst stall caused no `channel.degraded`.
The controller that owns the channel already compared stored degradations with the replicas' reports. It now does the reverse too, once a second.

| Condition for a degradation | Assessment |
| --- | --- |
| No report of an active replica | Also holds after a change of the owner, and at an overloaded controller |
| **Each replica's node is marked down, or reports that the replica is inactive** | Chosen. It takes `node_timeout` and up to one scan |

A controller knew the wall-clock time only from admin requests, so its tick now carries it. Write stamps still use the request's time: a repair must not outrank a lost change.

The session's end still waits for the replicas or `channel recover`, since only the frame log knows whether the session continues. Three replicas that are cut off from the controllers alone count as unavailable too, as in `channel show`.

Tests: `EventHealthTest`.

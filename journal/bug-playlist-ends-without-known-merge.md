# Playlists that ended without a known merge

## Problem

[A run at full size](full-size-cheaper.md) had four P20 reports. Playlists of two channels stalled for over 200 s, and got `EXT-X-ENDLIST` when the load ended. The run's data is gone.

## What can end a playlist

| Guess | Finding |
| --- | --- |
| The session ends while a rendition is far behind | No. The playlist stays open between sessions. Only a raised `end_count` ends a broadcast, and the load generator never raises it |
| A shed rendition returns under a new name; or its frames were trimmed, and it skips to the live edge | No. `SegmentAssembler` marks the old name as paused, which redirects or answers 503 until the broadcast ends |
| `channel end`, a new ladder, `channel recover`, a clip | Yes, but the scenario has none |
| **A merge** | Yes, once the excluded replica returns |

The simulator had no rule on this. It now fails a run in which a playlist ends without an operator's request or a merge.

## The cause

A replica that returns from a power loss needs both others. If one is on a host so slow that it is marked down, the other two merge after `merge_timeout`, under new names. The old names answer 503, which looks like a stall, and end when the slow replica is heard again.

| Simulated queue at the third replica, each way; another loses power for 12 s | Result |
| --- | --- |
| 2 s | No merge within 120 s |
| 5 s; 12 s | A merge after 78 s. The old playlist ends when the queue does |

Segments 35 and 39 of channels that started at 12 to 16 s fit the first power loss, at 90 s. A later run at full size logged `membership_sealed` between 190 and 200 s, also without a permanent fault.
That this happened to those two channels is an inference.

P23 allows new names, so the product is right. The checker inferred merges only from the scenario's faults, and a slow host is none.

| Option | Assessment |
| --- | --- |
| Allow an end during declared overload | Would hide a shed rendition that ends |
| Allow it after any logged merge | Would hide a merge without a reason |
| **Allow it after a logged merge, if one of its survivors had lost power** | Chosen. The stall still counts against the liveness promises |

Tests: `SlowReplicaTest`, and `test_logged_merge_after_power_loss_of_survivor_may_end_playlist`.

# Transcoding on demand

## Problem

Most channels of a creator platform have no viewers, and each ran its whole ladder. Below `transcode_min_viewers` no encoder should run. A join must still play within 2 s, also when the source is not listed, with no controller on that path and through failovers.

## Options

| Option | Result |
| --- | --- |
| An idle rendition has no lease | Rejected. An audience split over the replicas needs a quorum to start it, the start pays for an election, and every check for a missing primary needs an exception |
| Each replica computes the start point | Rejected. Replicas with different tails disagree, so it needs an agreement anyway |
| The primary keeps its lease and follows the input without an encoder | Chosen. A start is a local decision, and a failover is the ordinary one |

The lease rules did not change, so the Spin model did not either. `DemandReporter` sends the audience to the replicas. `RenditionDemand` applies the threshold and the 60 s hold, and `InputFollower` keeps the start point.

A rendition larger than its source is not listed, and is idle by the same mechanism. Audio-only sessions keep running: idling them removed the placeholder picture.

## Figures

In the scripted tests of `tests/transcode/on_demand_test.cc`, the first segment follows a join within 200 ms, and within 2 s when the primary fails at the join. The ladder runs within 6 s of the threshold. Encoders stop 60 to 75 s after the last viewer.

With real processes, a 1080p30 RTMP input at 6 Mbit/s, the default ladder, and the whole cluster on three cores of a busy machine, the time from the first join to the first 360p segment was:

| Input | Threshold | Seconds |
| --- | --- | --- |
| GOP of 60 frames | 1 | 1.06, 0.97, 0.89 |
| GOP of 250 frames | 1 | 2.06, 1.49, 1.41 |
| GOP of 250 frames | 6, so only 360p starts | 0.60 |

The start decodes from the last keyframe, so its delay grows with the distance to it.

## Limits

- A CDN counts as one viewer.
- A start reserves no cores. Priority shedding absorbs simultaneous raids.
- With a long GOP, a start decodes from the last keyframe, up to 10 s behind the live edge.
- An ended broadcast that nobody watched has nothing playable if its source is not listed.

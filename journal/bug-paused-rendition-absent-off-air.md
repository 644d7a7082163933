# A rendition that was paused at the end of a session stayed out of joins

`test_unwatched_channels_lose_their_top_rendition_and_regain_it` found it on a loaded machine: "timeout after 60 s: 720p in every channel". With 22 clusters on 8 cores it failed 7 of 8 runs.

**Cause.** In the first failure, `720p` of one channel was paused until its 8.7 s session had ended. A backlog above 8 s is skipped, so `720p.2` began after the last frame and had no segment.
0.3.0 offered that empty playlist, which satisfied the test. [Joins now omit it](bug-join-offers-empty-variant.md), so the rendition was absent until the next session, on an idle cluster.

**Fix.** A primary that skips to the end of a session reads its last 3 s again, once, and begins the new name at the first segment boundary there. If its checkpoint is within those 3 s, it backfills instead.
Replicas keep those records also for a rendition that lags by more than `max_backfill_lag`. The cluster test is unchanged.

**Failed attempt.** Backfilling the whole pause off air failed 8 of 14 runs under that load. A backfill shares the CPU with live renditions and has a timeout of 6 s, and some pauses exceeded `max_backfill_lag`.

**Test.** The five cases of `OffAirBackfillTest`, seen failing without the fix. Without the change to trimming, `RenditionHasASegmentAfterAPauseAboveMaxBackfillLag` alone fails.
Under the same load, none of 22 runs of the cluster test had the timeout. Five failed earlier: four had fewer than three renditions paused, and one lost its session.
In the two whose logs were read, publishers had stalled and reconnected, so the load fell and the renditions returned before the check.

**Cost.** Up to 3 s of encoding for each such rendition, which the governor does not count once the channel is off air, and 3 s more of frames at the replicas during a long pause.

**Remains.** The name is still empty, and omitted, after `channel end`, or if the last 3 s have no keyframe before a segment boundary.

# A publisher's backlog dropped frames from transcoded renditions

Found by a model that checked clients' histories (`history/backlog_renames_renditions`).

## How it showed

A broadcaster could not connect for its first 26 s, and then sent its backlog. On an idle cluster, `720p` was renamed, and up to 15 of its 16 segments existed under no name.

## Cause

Time off air counted as time in which the rendition had consumed nothing. Once 11 segments had committed before its first chunk, the replicas trimmed its frames.

## Fix

Only time in which frames keep committing counts. [The staggered restart](bug-staggered-restart-renames-renditions.md) had the same cause, and its entry has the cost.

## Test

`FrameTrimmingTest.TimeOffAirIsNoLag`, which failed before the fix.

# A staggered restart dropped frames from transcoded renditions

Found by a model that tested storage (`storage/staggered-restart-renames-renditions`).

## How it showed

All nodes were killed, and the second cabinet started 23 s after the first. Two renditions returned under new names, and lacked four segments.

## Cause

A replica gives up a rendition's frames if the rendition is over 10 segments behind, and has consumed nothing for 20 s. A restart forgets the commit index, which made the first
condition true. The second measured elapsed time, so waiting for a quorum made it true. Time off air did the same for a broadcast that began with a backlog.

## Fix

`PrimarySupervisor` adds up only the time in which frames kept committing, with at most 2 s for each interval between commits.

Judging the rendition by its tail would have fixed the restart, but not a replica that returns from a partition and copies the frame log first.

## Test

`FrameTrimmingTest.TimeWithoutQuorumAfterRestartIsNoLag` and `TimeOffAirIsNoLag`. In both, the rendition was renamed before the fix.

## Cost

If the input stops, a paused rendition's frames stay in memory until it resumes. The limit of 64 MiB per channel is unchanged.

# After a merge, the old name's last segment was never listed

Found by the simulator: seeds 17, 2139 and 2306 of `--second-failure`, and 3074 with `--low-latency`, missed P7.

**Cause.** The power failed just after a segment's commit, so the segment kept its name. The viewer that waited for it got 503, because the playlist's end was not proven, and joined again under the new name.

**Fix.** A blocking reload for a proven segment or part gets the playlist, without an end tag. That viewer has not seen the entry, so nothing goes backwards. Seed 3074 also needed the [playlist of a renamed open segment](bug-renamed-open-segment-playlist-503.md).

**Test.** `MergeTest.BlockingReloadListsTheLastProvenSegmentWithoutAnEndTag`. `MergeSeedTest` runs the seeds, of which the last three failed before the fix.

**Cost.** None.

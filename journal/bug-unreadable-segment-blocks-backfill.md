# One unreadable segment blocked the backfill of all older ones

Found by a model that followed up leads (`leads/unreadable_segment_blocks_backfill`).

## How it showed

Segment 6 gave an I/O error at both peers. An empty replica received segment 7, and nothing else in 125 s.

## Cause

An inventory included the segments whose last read had failed. Backfill always asks for the newest missing segment, so it repeated the same request.

## Fix

Inventories omit them. The scrubber still reads such a file, and the replica announces it again when a read succeeds, also off air.
A former replica with an unreadable segment ignores the members' confirmations, since they do not cover that segment.

## Test

`HandoverTest.SegmentThatNoPeerCanReadDoesNotBlockOlderOnes`. Before the fix, one segment of four arrived.

## Cost

After a transient error at every holder, the segment is copied after the scrubber's next pass instead of within 500 ms.

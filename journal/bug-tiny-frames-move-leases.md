# Tiny frames stalled a node

## Symptom

Found by a model that tested ingest. Frames of 30 bytes, 1/90,000 s apart, delayed another channel's playlist by 3 s, and moved its lease.

## Cause

The pacer counted media time and bytes, while the cost is per frame. Its byte burst also started afresh with each connection.

## Fix

A frame counts as at least 6 KiB, plus 1 KiB for each audio packet. That limits a publisher to about 2,000 frames a second, in bursts of 1,365.
`FrameState.burst_byte_count` carries the used burst to the next connection.

## Tests

`PacerTest.LimitsTheRateOfTinyFramesAcrossConnections` failed before.

## Cost and alternatives

Up to 6 more bytes in each frame's record. Counting each frame as a minimum of media time was rejected: a stream with bursty timestamps would have
gained delay without bound.

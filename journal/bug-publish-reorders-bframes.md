# Piped Matroska, raw H.264 and AVI showed B-frames in decoding order

Found by a model that tested video. `vmesh publish` exited with 0, and every rendition showed `0 2 1 5 3 4`.

## Cause

The demultiplexer used a composition offset of 0 whenever a timestamp was missing. Matroska stores no decoding time, and the other two no presentation time.

## Fix

`TimestampGenerator` has two stages. The first orders pictures by the order count from libavcodec's parser, with a delay of the SPS's reorder depth, and gives them the
container's times in that order. The second takes the sorted presentation times as decoding times. Matroska needs only the second, which delays no packet.

## Test

`IrregularInputTest.BFramesKeepTheirOrderInContainersThatLackATimestamp` failed before the fix. It compares decoded pictures and times, with pyramids, open GOPs and no B-frames.
The reproduction script no longer accepts a refusal.

## Cost

Raw H.264 and AVI are delayed by one group of B-frames.

## Alternatives, mistakes and what remains

`avformat_find_stream_info` would delay a pipe by seconds, and derives no presentation times. MPEG-TS and MPEG-PS were
[left out at first](bug-sparse-timestamps-misorder-bframes.md).

# An open GOP after one missing reference picture showed corrupt pictures

Found by a model that tested the fixes of video. Every rendition showed `0-99 corrupt*2 153-239` after a splice, and `0-96 100 100 102-239` after a dropped P-frame.

## Cause

`H264Reader::update_counters` took every step of 2 in `frame_num` for a dropped reference B-frame, also in a stream that has none. It also accepted a step of 0, which is a splice of 15 modulo 16 references.

## Fix

`ReferenceTracker` follows the picture order counts. A step of 2 is harmless only if the last group lacks a B-frame, and has fewer reference B-frames than an earlier group had.
Any other step but 1 makes the recovery point a keyframe.

## Tests

`video/one-missing-reference-corrupts-open-gop` failed before. `IrregularInputTest.RecoveryPointIsAKeyframeUnlessOnlyBFramesAreMissing` has both outcomes, with and without a B-pyramid.

## Cost and alternatives

A dropped reference B-frame costs the next GOP's leading pictures if the stream has no `pic_order_cnt_lsb`, or has not had such a frame before.
Asking only whether the stream has a B-pyramid would miss a lone P-frame in such a stream.

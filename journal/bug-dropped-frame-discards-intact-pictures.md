# A frame that the sender dropped cost later, intact pictures

Found by a model that tested [the detection of splices without a jump](bug-open-gop-splice-corrupts-pictures.md), which caused it.

**How it showed.** An RTMP sender omitted three B-frames, one of them a reference, before an open GOP. That GOP's three leading pictures were missing in every rendition, with a discontinuity.
With intra refresh, one omitted P-frame cost 18 pictures.

**Cause.** Any gap in `frame_num` at a recovery point counted as a splice. The wrong guess was that a missing reference picture is one that the leading pictures need.

**Fix.** The rule was narrowed to an intra picture with either two missing references or an order count that does not advance.

**Test.** `video/dropped-frame-discards-intact-pictures` failed before, and runs in CI.

**Cost.** The narrower rule missed a single dropped P-frame, which became [a bug of its own](bug-one-missing-reference-corrupts-open-gop.md).

# A connection that closed inside a picture committed it truncated

Found by a model that tested video. An SRT relay that was stopped in mid-picture gave one corrupt picture. Its digest matched nothing in the backup, which then lost 50 frames.

## Cause

At the end of its input, libavformat returns the partial PES packet.

## Fix

If the last video packet has no padding, `TruncationFilter` decodes the last keyframe and that picture, and drops it unless it decodes without an error. The same applies before a table that replaces the stream.

## Test

`IrregularInputTest.TransportStreamKeepsItsLastPictureOnlyIfThatIsWhole` failed before the fix.

## Cost

Two decoded pictures at such an end.

## Alternatives, mistakes and what remains

Padding alone is not enough: one whole picture in 184 fills its last packet, so that many broadcasts would lose their last picture.

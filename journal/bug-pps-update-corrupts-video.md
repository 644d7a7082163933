# A PPS that changed inside a GOP corrupted every later GOP

Found by a model that tested video. A conforming stream gave 60 correct pictures and 240 corrupt ones, in every rendition.

## Cause

Parameter sets were removed from each IDR picture, because the configuration has them. It had not changed, so decoders kept the previous GOP's in-band PPS.

## Fix

The keyframe after such a change keeps its sets in-band. The transcoder also reloads the configuration at each keyframe, which covers native clients and a new
session. A sequence header inside a GOP, which used to take effect only at the next keyframe, now becomes in-band sets too.

## Test

`IrregularInputTest.PpsThatChangesInsideAGopAppliesUntilItChangesBack` failed before the fix.

## Cost

A few dozen bytes per affected GOP.

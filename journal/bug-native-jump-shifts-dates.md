# A jump at a configuration change moved a channel's dates by a day

Found by a model that tested ingest. The session stalled, and later broadcasts were dated 86,383 s ahead.

## Cause

Only `continue_timeline` shortened gaps and limited dates. `restart_timeline`, which handles a new configuration, did neither.

## Fix

Both call `shorten_gap`.

## Test

`SegmentAlignmentTest.JumpAtAConfigurationChangeMovesDatesAtMostEightSeconds` failed before the fix.

## Cost

None. A channel whose dates were already moved keeps them, since dates never run backwards.

# An upgrade added a track without a discontinuity

Found by a model that tested the operator's tools. A segment that 0.2.0 began without audio was finished with two tracks.

## Cause

Later releases add a missing track to every segment, but only the frame log decides discontinuities.

## Fix

An encoder that resumes 0.2.0's state adds no track until the next discontinuity. That state lacks two fields, one of which every later frame sets.

## Test

`EncoderUpgradeTest.StateOfRelease020GetsItsMissingTrackAtTheNextDiscontinuity` failed before the fix.

## Cost

One field in the checkpoint.

# An empty non-blocking pipe ended a broadcast with status 0

Found by a model that tested video. One second of a 10 s feed was published.

## Cause

Every failed `read` counted as the end of the input.

## Fix

`EAGAIN` and `EINTR` wait for data. Any other error is reported as `bad_input`.

## Test

`IrregularInputTest.EmptyNonBlockingPipeIsNotTheEndOfTheInput` failed before the fix.

## Cost

None.

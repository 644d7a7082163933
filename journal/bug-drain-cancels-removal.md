# A drain cancelled a running removal

Found by a model that tested the operator's tools. `node drain --cabinet C` covered a node that was being removed. `node remove` then waited for its whole timeout, and printed that the removal stays in effect.

## Cause

`set_lifecycle` replaced `removing` with `drained`, and the command never checked that its request still applied.

## Fix

A removal includes a drain, so only `node undrain` ends it. `drain`, `undrain` and `remove` fail with `conflict` if a later request has replaced theirs.

## Test

`operator/drain-cancels-removal` and `test_removal_fails_once_an_undrain_has_replaced_it` failed before, and pass. `DrainKeepsARunningRemoval` covers the controller.

## Cost

A conflict is reported 4 s after the request at the earliest, since a controller's view may be 3 s old.

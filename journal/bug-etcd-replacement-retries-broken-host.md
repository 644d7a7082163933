# A controller that could not start etcd kept winning the replacement

Found by a model that tested the control plane. It added a learner every 40 s, and after 165 s etcd still had two voters.

## Cause

Its random timeout was drawn once, so it was first after each failure too.

## Fix

Each learner of its own for this vacancy adds a third of `etcd_member_timeout` to its wait, which exceeds the random part.

## Test

`WaitsLongerThanOtherControllersAfterItsLearnerFailed` failed before the fix.

## Cost

A lone eligible controller retries 15 s later each time.

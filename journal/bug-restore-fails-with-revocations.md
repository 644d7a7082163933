# A local restore failed if the backup had a revoked id

Found by a model that tested the operator's tools. It ended with "Connection refused" in 7 of 9 runs.

## Cause

`replace_etcd` returned before the controllers listened, and revocations are not retried.

## Fix

The launcher waits for the admin port of each controller that it starts. A retry would have reached only the first of them.

## Test

`test_restore_replaces_the_etcd_members_of_removed_cabinets` fails with that error with release 0.3.0. The reproduction passes.

## Cost

None known.

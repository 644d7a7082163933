# A local cluster could not restart after a revocation

Found by a model that tested the operator's tools. `cluster up` timed out on a revoked controller, and stopped every process.

## Cause

`wait_for_cluster` required every process of `cluster.json` to be ready.

## Fix

While a process is not ready, the launcher asks the controllers in turn for the revoked ids, and skips those. If that leaves fewer than three cabinets, it requires only a verified etcd.

## Test

`test_cluster_restarts_with_revoked_and_removed_processes` fails with release 0.3.0, at its revoked node. The reproduction passes.

## Cost

Up to eight more admin requests a second during a start.

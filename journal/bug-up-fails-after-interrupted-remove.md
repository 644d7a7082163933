# A local cluster could not restart after an interrupted removal

Found by a model that tested the operator's tools. Ctrl-C ended `node remove`, the controllers finished it, and the next `cluster up` timed out.

## Cause

The node stayed in `cluster.json`, and `GET /v1/cluster` omitted it, as it does a node that has not registered yet.

## Fix

`GET /v1/cluster` lists `removed_nodes`, and the launcher does not wait for them. It still starts them, so that `node undrain` works.

## Test

`test_cluster_restarts_with_revoked_and_removed_processes` fails with release 0.3.0, at its revoked node. The reproduction passes.

## Cost

One more field in the API.

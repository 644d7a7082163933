# GET /v1/cluster needed etcd after a restart

Found by a model that tested the control plane. A controller that restarted while etcd had no quorum answered 503 after 5 s.

## Cause

The request was answered without etcd only if the controller had read it once.

## Fix

After 2 s it is answered with `store_available: false` and empty lists. The wait is longer than the 300 ms of a controller that knows the fleet, so a hedged request gets the better answer.

## Test

`DescribesClusterAfterRestartWithoutStore` failed before the fix. The reproduction passes.

## Cost

Such a controller knows no node, so a command that has only its address cannot find one.

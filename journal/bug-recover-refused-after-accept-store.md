# Recovery was refused without end after accept-store

Found by a model that tested the operator's tools. With six of nine cabinets lost, `channel recover` got 503, and `node remove` timed out.

## Cause

`accept-store` waived only the verification. Without most cabinets no controller marks a node down, and both commands need that mark.

## Fix

A controller without a majority observes for `node_timeout` after the request, and then marks each silent node down. The majority is then one of the remaining cabinets. A controller that hears no node answers 503.

The observation is at most 9.5 s. A model that tested the first fix found that `node_timeout=20s` outlasted the request (`AcceptsStoreWithNodeTimeoutAboveRequestTimeout`).

## Test

`RecoversChannelOnceOperatorAcceptsLossOfMostCabinets` failed before the fix. The reproduction passes.

## Cost

The command takes 4 s in that case. A node that reports again is marked up as usual.

# Two cabinets that reached only each other were ready

It came from the journal (K20), and a model reproduced it: `/readyz` was 200 in two of five cabinets, which can serve only the channels with two replicas there.

## Cause

`IsolationMonitor` asked only whether any other cabinet answers.

## Fix

Without a controller that hears most cabinets, a node needs answers from half of the cabinets, counting its own. Silent cabinets that controllers have marked down do not count. Eight cabinets always suffice, which bounds the handshakes in a large fleet.

## Test

`storage/minority-cabinets-are-ready` failed before, and passes. Three cases of `IsolationMonitorTest` asserted that one peer suffices, and now assert the new rule.

## Cost

A minority that is cut off receives exactly the messages of one that alone survives, which is why this stayed open before. So after the loss of most cabinets at once, every node fails `/readyz` until `cluster accept-store`. It still serves what it can.
Without controllers, a node probes up to seven peers every 2 s, instead of one.

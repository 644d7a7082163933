# An idempotency key did not survive a rebuild of etcd

Found by a model that tested the operator's tools. A repeated creation got `channel_exists`, and a repeated rotation issued another key.

## Cause

Only etcd had the salt from which the key is derived.

## Fix

The salt is part of `ChannelConfig`, so nodes and backups have it, and it merges with the key. Records of 0.3.0 are converted when they are read.

## Test

`RebuiltStoreRepeatsKeyOfIdempotentRequest` failed before the fix. The reproduction passes.

## Cost

A node's disk now allows offline guesses of an idempotency key, which give the stream key. The manual asks for a random one, and the commands generate one.
Keeping the salt only in backups would avoid that, but a rebuild needs no backup. Nodes get the salt of a 0.3.0 record only with its next change.

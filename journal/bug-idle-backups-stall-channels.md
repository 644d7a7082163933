# Idle backups stalled another channel

## Symptom

Found by a model that tested ingest. 1,000 backup connections that sent only `HELLO` paused another channel for 12 to 17 s.

## Cause

Each polled three replicas every 50 ms, and each reply ran the state machine of every session of the channel: quadratic work without a bound.

## Fix

A node accepts 8 sessions of one channel and role, so backups cannot keep a main publisher out. A session ignores the others' replies. The same load
could have come from many nodes, so a replica lists waiting publishers of 16 nodes, and further ones get `overloaded`.

## Tests

`BufferedSessionTest.ExcessBackupsAreRefusedAndTheMainIsNot` and `BackupIsRefusedWhilePublishersWaitAt16OtherNodes` failed before.

## Cost and alternatives

A client that leaks 8 connections at one node is refused there until one times out, after 10 s. Closing the oldest instead could have closed the
publisher on air.

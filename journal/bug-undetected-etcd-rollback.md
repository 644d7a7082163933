# An undetected rollback made all of a controller's writes fail

It came from the journal (K18). A controller had read a write that a restore then removed, and another write repeated its revision before the next read.

## Cause

Each write requires the newest key that its controller has read. That condition failed for good, and looked like an ordinary conflict.

## Fix

The client now tells a failed condition from an error. If the next read shows no change of the written key, and no new era, the store has lost a write, and the controller discards its copy.

## Test

`DetectsLostWriteThatItHadReadByItsNextConflict`. It fails when the mirror ignores conflicts.

## Cost

A stale read of etcd 3.4 can cause one needless full read.

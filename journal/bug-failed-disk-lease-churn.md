# A replica with a full disk acquired an off-air frame log 40 times a second

Found by a model that tested storage (`storage/failed-disk-lease-churn`).

## How it showed

One disk filled during a broadcast. From 10 s after its last frame, the node logged about 950 `lease_acquired` events in 30 s.

## Cause

The replica could not store the end of the session, so it saw an expired session for ever. Each finalizer committed on the other two replicas, and the next one started at once.

## Fix

A replica starts no finalizer while its write-ahead log accepts no records, or while it has no space and a peer has a later tail. The other two replicas are the quorum then, and judge the session themselves.
A backoff would only have slowed the churn.

## Test

`HandoverTest.ReplicaWithFailedDiskAcquiresNoLeaseOffAir`. Before the fix, the epoch rose from 2 to 432 in 30 s. The fix has no cost.

# A replica that could not write segment files stayed active

Found by a model that tested storage (`storage/segment-write-failure-undetected`).

## How it showed

`segments/` was read-only, and `wal/` was not. After 132 s the node had 323 MB resident, `channel show` had no problem, and nothing replaced the replica.

## Cause

Only the write-ahead log and the free space decided whether a disk was available. A failed segment write was retried without end, and kept the log from being trimmed.

## Fix

Once every segment write has failed for 10 s, the node reports its disk as unavailable, with the error. `channel show` lists `replica_disk`, and controllers replace its replicas after `replica_timeout`.
One successful write ends that, as do 60 s without an attempt.

## Test

`DiskReportTest.LastingSegmentWriteFailureMakesTheDiskUnavailable`, which failed before the fix.

## Cost and limits

Until its disk is repaired, the node can get a replica again after those 60 s, which then moves again. Without a spare cabinet the replica stays, and grows to the limit of 512 MiB per log.

# A dead disk was never replaced while its channels were off air

Found by a model that tested storage (`storage/off-air-failed-disk-undetected`).

## How it showed

A disk returned EIO for everything after a broadcast. The node logged 1,308 failed writes in 128 s, but reported no problem, and the segments stayed at two copies.

## Cause

An idle replica wrote nothing to its write-ahead log, whose failure was the only sign of a dead disk.

## Fix

The scrubber's failed reads make the replica copy those segments again, and [the failures of these writes](bug-segment-write-failure-undetected.md) now mark the disk as unavailable. Detection takes up to about 40 s.

## Test

`DiskReportTest.DiskThatFailsOffAirBecomesUnavailable`, which failed before the fix. The fix has no further cost.

# archive_retention kept only the last playlist

Found by a model that tested the operator's tools. 60 s after a recovery, the older segments answered 410, with `archive_retention=10m` and a channel's retention of 30 s.

## Cause

Only the controller knew the setting. The survivor expired segments by the channel's retention.

## Fix

A recovery stores the setting in the archive, whose retention is the longer of the two.

## Test

`ArchiveOfRecoveryHasArchiveRetention` failed before the fix.

## Cost

The survivor keeps those segments on disk for that long.

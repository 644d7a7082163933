# After `channel recover`, retained segments kept one copy, and "Replace a disk" lost them

Found by a model that tested the operator's tools (`operator/recovered-segments-keep-one-copy`).

## How it showed

125 s after a recovery, only the survivor had the 9 segment files. Every `/readyz` was 200, and `channel show` listed no problem. After the survivor's disk was replaced by the runbook, the segments answered 503.

## Cause

A recovery's archive had only retiring replicas, which copy nothing, and no report covered it.

## Fix

Each node derives the archive's holders from the channel's record: its old replicas, and those of all later generations. So the archive follows every replacement of a replica, with no record or repair of its own.
Holders exchange statuses, copy the greater tail of each rendition log, and backfill segments. `replica_backfilling`, `/readyz` and the release of a retiring replica wait for that, and for the backfill of a merge's archive.

Giving the archive three voting members was rejected: it would need its own reconciliation and replacement, although nothing writes it.

## Test

`RecoveryArchiveTest`, which failed before the fix.

## Cost

Up to five more copies until the archive expires, and two statuses a second between its holders. A disk [without space](bug-archive-copy-stalls-broadcast.md) gets no copy.

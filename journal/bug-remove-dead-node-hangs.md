# Repair of a dead replica did not finish after a rendition was shed

Found by a model that tested storage (`storage/remove-dead-node-hangs`).

## How it showed

A rendition had returned as `720p.2`, and a replica's node then died. All three replicas had the same segments, but `node remove` timed out.

## Cause

While a retiring replica is silent, any gap keeps a backfill incomplete. `has_gap` counted the numbers that the rendition had skipped, which never existed.

## Fix

`has_gap` leaves out `LiveEdge.skipped_ranges`. The live edge holds the last 16 changes of name, so an older skip within the retention period still counts until it expires.

## Test

`BackfillTest.SkippedSequenceIsNotMissing`, which failed before the fix. The fix has no cost.

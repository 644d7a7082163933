# A replaced disk looked healthy before its backfill

Found by a model that tested the operator's tools (`operator/ready-before-backfill`).

## How it showed

Three disks were replaced in turn, each once `/readyz` was 200 everywhere and `channel show` had no problem. Afterwards 8 or 9 of 15 source segments were gone.

## Cause

Both checks asked only whether the replica voted, which it does as soon as it has the tails.

## Fix

`Backfill::is_in_progress` is true while a peer holds a segment that the replica has not synced, or while the replica has a gap and a peer has not had time to report.
`channel show` then lists `replica_backfilling`, and a node that has started since stays `reconciling`.

The existing `backfilled` flag would not do: it is false whenever a peer is down, so one lost cabinet would make its peers unready. For the same reason, a running node
that receives a replica in a repair stays ready, as does one that has no space for its backfill. `channel show` reports both.

## Test

`HandoverTest.ReplacedDiskIsReportedUntilItHasEverySegment`. Before the fix, the channel had no problem while the node held one segment of five.

## Cost

A restarted node is ready later, by the time that it takes to copy what it missed at `repair_mib_per_second`. It votes and serves meanwhile.

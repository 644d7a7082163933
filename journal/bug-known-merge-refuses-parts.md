# After a merge with two intact disks, a listed part answered 503

Known from [the merge's entry](tail-merge.md), and reproduced by a model that checked clients' histories (`history/known_merge_refuses_parts`).

## How it showed

One replica lost power, and the other two did so within a later segment. After the merge, `source/3.2.seg` answered 503 `rendition_shed`.

## Cause

The parts of an open segment have no file, so their only proof was a commit index in memory.

## Fix

Each part gets a [commit record](bug-known-merge-refuses-segment.md), and is listed once that is committed. A sealed replica runs its assembler up to the highest commit index in its records.

## Test

`PartMergeTest.ListedPartKeepsItsUrlIfItsOnlySurvivorLosesPower` failed before the fix. The simulator used to count such refusals, and now fails on one.

## Cost

Each part is listed one round trip and one sync later. A low-latency rendition writes three more records a second.

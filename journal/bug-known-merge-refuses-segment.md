# After a merge with two intact disks, a listed segment answered 503

Known from [the merge's entry](tail-merge.md), and reproduced by a model that checked clients' histories (`history/known_merge_refuses_segment`).

## How it showed

One replica lost power. The other two did so just after a listing, and one of them never returned. After the merge, `source/3.seg` answered 503 `rendition_shed`.

## Cause

A merge keeps a name only where the survivors prove the commit. One survivor lacked the record, and the other had forgotten its commit index and had not synced the segment's file.
The listing had relied on knowledge that was only in memory.

## Fix

Every record carries its writer's commit index. When a segment's or part's last record commits, `Writer` appends a record without a body, and replicas list the segment once
that record is committed. Any two disks then include one with the proof, and `create_sealed_log` reports it.

- Other records take effect at their commit, as before. Otherwise the last commit record would need another, and an off-air log would never be empty.
- A successor appends a commit record after its epoch-start record, and a rendition needs a primary until its whole log is applied.
- Records of 0.3.0 have no commit index, and are listed at their commit, so an upgrade takes no playlist backwards.

The first version made a lagging replica drop a segment when it adopted a peer's base, because it lacked the commit record. Two `ReplicaTest` cases caught that. A peer's base now counts as a proof.

## The model

The model asserts that a merge renames no listed record, and `WITHOUT_COMMIT_RECORD` gives the old counterexample. The new assertion also failed once with the fix: a survivor is rolled back
*after* its sealed report, and votes again before the other survivor has learned of the seal. That is a merge with a rolled-back disk, so the assertion exempts it (`has_lost_seal`).

## Test

`MergeTest.ListedSegmentThatOneSurvivorHoldsOnlyAsRecordsKeepsItsName`, `SegmentWhoseCommitOnlyTheLostReplicaCanProveIsNeverListedAndIsRenamed` and
`SuccessorListsTheLastSegmentOfAPrimaryThatFailedBeforeItsCommitRecord` failed before the fix. The first two replace tests that expected the 503.
The simulator and `vmesh-bench` now count `rendition_shed` for a listed segment or part as a violation of P3.

## Cost

Each listing takes one more round trip and one more sync, and each segment or part one more small record. A listing now also needs its primary, or a successor, to hear the acknowledgements.

`reference_network_small` ran twice before and twice after the change, alternately, on four cores of a saturated host. The median from a primary's append to the serving node rose from 43 to 81 ms in both pairs,
as the sum of the stages `commit` and `relay`. The host's load decided the p99 figures, and made one run invalid: 301 and 325 ms before, 203 and 435 ms after. The full scenarios were not run again,
and `segment_delay`'s limit of 50 ms may no longer hold.

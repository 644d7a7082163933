# After a merge and an aborted replacement, a channel with two intact disks did not resume

Found by a model that checked clients' histories (`history/aborted_replacement_after_merge_stalls`).

## How it showed

A and B merged, and a controller began to replace C. B failed in the joint phase, and C returned with its disk. The channel stayed at `no_quorum`.

## Cause

The joint phase cleared `Membership.survivors`. C was then no longer excluded, so no controller named its process, and it counted as an empty disk.

## Fix

The joint phase and its abort keep `survivors`, so C gives no vote until it is readmitted. A survivor that restarts in that phase reconciles with the other one and with the new member.

Rejected: restoring `survivors` at the abort. C may have voted in the joint phase, and then lost its disk.

The Spin models are unchanged. In `readmission.pml`, these memberships are all the state `EXCLUDED`.

## Test

`MergedChannelTest.ExcludedReplicaIsNamedAfterAnAbortedReplacement`, `SurvivorLossTest.JointPhaseKeepsTheExclusionAndNeedsTheNewMemberForAReconciliation` and the script.

## Cost

An excluded replica that returns in the joint phase waits for its end, at most 40 s.

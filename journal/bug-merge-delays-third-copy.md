# After a merge, a channel lacked its third copy for the retention period

Known from [the merge's entry](tail-merge.md) (K19), where the simulator showed it in 1% of its seeds.

## Cause

An excluded replica with frames beyond the merged tail stayed stopped to keep them. In three cabinets, its node was the only place for the third copy.

## Fix

The node moves those logs and the renamed segments to another channel id, where they stay for the retention period, and starts a new replica at once.

The other half of K19 has [its own entry](bug-controller-restart-delays-merge.md).

## Test

`MergeTest.UnacknowledgedFramesOfTheExcludedReplicaGetNoArchive` and `ExcludedReplicaKeepsUnmergedDataUntilExpiryWhileItsNodeVotesAgain` expect the readmission. The second replaces a test that expected none.
The simulator's `second_failure` profile no longer waits for the retention period before it checks P19.

## Cost

A node keeps a few seconds of records in memory for one retention period, for each channel that was merged without it.

# `channel recover` discarded acknowledged frames although two disks were intact

Found by a model that tested the operator's commands (`operator/recover-ignores-returned-replica`).

## How it showed

After a merge, one survivor lost its disk, and started together with the excluded replica. A `channel recover` in the next seconds began a new generation, without the 40 frames of the open segment.

## Cause

1. The excluded replica counts as intact only once a controller has named its process. The command counted one intact disk until then.
2. The command decided once, and then waited for three cabinets. Replicas that returned meanwhile supplied those cabinets, and did not change the decision.

## Fix

The command waits while a survivor is intact and the excluded replica reports, unless that node's disk has failed. It repeats its decision before each attempt to store the new generation.

The first change alone left the script failing.

The first fix was incomplete: a model that tested it saw the script fail in 2 of 28 runs. The second seal clears `survivors`, and a controller with an older report of the excluded replica then counted one intact disk.
A recovery of a sealed channel now waits until every replica that answers has reported under that seal. `RecoveryOfASealedChannelWaitsForCurrentReports` failed before that.
The script then still failed in 2 of 25 runs. By reading, a seal can end before the next report, so a recovery now also waits 2 s after any change of the membership; `RecoveryWaitsForReportsThatFollowAMembershipChange` failed before that.
The one further failure whose logs were kept had another cause: a second merge had kept every frame, under `source.3`, which the script did not read. It now reads both names.

## Test

`MergedChannelTest.RecoveryWaitsUntilTheExcludedReplicaIsIntact`, `AdminServiceTest.RefusesRecoveryIfReplicasReturnWhileItsPlacementWaits` and the script.

## Cost

The command takes a few seconds longer in that state. It answers 503 if the wait exceeds its timeout.

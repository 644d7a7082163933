# After a merge, the loss of one survivor stalled the channel, although the third replica was back

Found by a model that checked clients' histories (`history/survivor_loss_after_merge_stalls`).

## How it showed

A, B and C lost power. A and B merged, B failed, and C returned with its disk. Publishers got no acknowledgement for good, and `channel show` reported `replica_empty` and `no_quorum`.

## Cause

C drops its logs after a merge, and so counted as a lost disk. A controller readmitted it only beside both survivors, and considered no other merge until then.

## Fix

While only the survivors vote, every commit is on both. C has given no vote, so its empty logs only lag. A controller names C's process in the membership, and that process marks its disk as intact.
The usual rules then apply: A and C merge if B is lost, and all three reconcile if B has a new disk. A readmission [waits for that mark](bug-restart-during-readmission-stalls.md), because B can fail before C has copied anything.

Rejected: letting C mark itself whenever a membership excludes it. A node with a new disk can get an outdated membership from a peer, after it has voted under a later one.

The Spin model is unchanged. It ends at the first merge, and the second one starts from a state that it covers: a replica that has received no record.

## Test

`SurvivorLossTest`, the simulator's `--survivor-loss`, and the script, which failed before the fix.

## Cost

The second merge renames the renditions again, even if A never restarted.

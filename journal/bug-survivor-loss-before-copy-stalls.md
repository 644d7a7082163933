# A survivor that failed during a merge stalled the channel, and acknowledged frames were lost

Found by a model that checked clients' histories (`history/survivor_loss_before_copy_stalls`).

## How it showed

A and B merged, and B had the greater tails. B failed before A had copied them, and C returned with every frame. The channel stayed at `no_quorum`, and `channel recover` lost the open segment.

## Cause

C dropped its logs, although no live node held the merged tails. The second merge then refused tails below those of the first.

## Fix

If C returns intact under the merge's own membership, it keeps its logs up to the merged tails. A log whose tail is at most the merged one is that of a replica that lags. A longer one is cut at the merged tail, if it contains that record.
The second merge accepts lower tails if C has kept its logs and was never readmitted: two disks from before the first merge hold every commit.
If B returns with a new disk, a controller seals the membership, and merges A and C if their tails are lower. A first version lacked this, and the three replicas then waited for good for B's last record (`history/survivor_disk_loss_before_copy_stalls`).

Rejected: copying before the controller records the merge. A copied record would pass for an accepted one, which decides whether a segment keeps its name.

The Spin models are unchanged, and do not cover the kept logs or the lower tails.

## Test

`InterruptedMergeTest` and both scripts.

## Cost

C writes its last seconds of records once more. If B has a new disk and A has restarted, the renditions may be renamed again.

## What remains

This follows from reading the code, and has not been reproduced. It also needs the loss of B before the copy.

C still drops all logs if one is above the merged tail without containing it, or has trimmed a renamed segment, or if the sealed membership of a `channel recover` precedes its return.

# A node that is down during the upgrade from 0.2.0 stalls its channels until a merge

Found by a model that tested storage (`storage/upgrade-with-node-down-stalls`). **Open.**

## How it shows

After a clean stop and an upgrade from 0.2.0, one replica's node does not start. The other two stay `reconciling`, and the channel resumes only by a merge, after about 90 s and under new names. No segment is lost.

## Cause

Release 0.2.0 wrote no evidence that a disk is current, so the upgrade looks like a power loss of every node. Under 0.2.0 itself, every restart needed both other replicas.

## Why it is not fixed

No change was tried. A current directory of 0.2.0 and a restored older copy carry nothing that tells them apart. If two such replicas voted without the third, a restored one could give a listed URL a second body.
Only an operator's assurance could replace the evidence, which would be a new option. `channel recover` starts the merge at once. Upgrades from 0.3.0 have the evidence.

File metadata was considered as evidence, and rejected. A copy changes an inode's times, but the rollback of a file system or volume snapshot restores them too.
So were equal logs at the two replicas: one may have been cut off when the other's copy was taken, and so have exactly that copy's logs, while the third replica holds later commits.
Merging at once after an upgrade would shorten the stall, but a third node that only starts a little later would then cost every channel its names.

# A rebuilt etcd revives a deleted channel while its witnesses are off

**Open.** A model found the limit by reading, and the one that tried to fix it reproduced it. `operator/rebuilt-etcd-revives-deleted-channel` is the expected failure.

A channel is deleted while its replicas are off. etcd is emptied, and only the nodes that missed the deletion start. The channel's key publishes again, until a node that knows of the deletion returns.

## What was fixed

A [rotation now needs a quorum of replicas](bug-isolated-replicas-accept-rotated-key.md). By reasoning, a channel then has no quorum while all nodes that know its key are off, so the replaced key cannot publish unless an operator recovers the channel.

## Why the rest stays

With an old copy of etcd, every running process has exactly the disk and the messages of a run in which the other nodes failed and nothing was deleted. In that run the replicas must publish, even without controllers.

| Option, by reasoning | Why not |
| --- | --- |
| Verify etcd only if the silent nodes are in one cabinet | The replicas publish anyway, and two dead nodes would stop all repair after a restart of the controllers |
| A deletion needs a quorum of replicas too | A channel whose replicas are lost could not be deleted. `channel recover`, the way around that, has the same gap |

Even with all nodes started, the first control run published under the deleted key right after `channel list` answered, and did not 3 s later. A stale replica serves until its next report.

# A direct restore in pages adds the channels of a cluster on other hosts

**A [stated limit](../docs/limits.md#limits-of-the-design).** Found by a model that tested the check of a restore's origin. `operator/direct-restore-accepts-foreign-channels` is the expected failure.

**How it shows.** Two clusters use the same node ids. `POST /v1/restore` refuses the other cluster's page of nodes, but accepts its page of channels. `vmesh cluster restore` checks the whole file, and refuses it.

**Cause.** A page of channels names nodes only by id, and a controller keeps no state between requests.

**Why it has no fix.** Every page could have to carry the backup's origin, which would break the direct clients of released versions. An origin inside each channel's entry would too:
a rebuilt cluster's client sends `allow_foreign` only with its nodes, as the manual says, and its pages of channels would then be refused. The case needs a client that continues after `foreign_backup`, or omits the nodes.

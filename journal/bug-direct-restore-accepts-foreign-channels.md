# A direct restore in pages adds the channels of a cluster on other hosts

**Open.** Found by a model that tested the check of a restore's origin. `operator/direct-restore-accepts-foreign-channels` is the expected failure.

**How it shows.** Two clusters use the same node ids. `POST /v1/restore` refuses the other cluster's page of nodes, but accepts its page of channels. `vmesh cluster restore` checks the whole file, and refuses it.

**Cause.** A page of channels names nodes only by id, and a controller keeps no state between requests.

**Left to try.** Every page could have to carry the backup's origin, which would break direct clients of 0.3.0. That was not tried.

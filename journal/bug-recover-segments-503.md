# After `channel recover`, the survivor's segments answered 503

It was found by a model that tested delivery. Unless the survivor was first in the membership, every request timed out at every node.

**Cause.** An archive's root has only fetch-only links. `Upstream::update_subscriptions` starts the backoff factor at 16, and lowered it only for regular links. Each dead holder therefore took 4 s, longer than the request's timeout, and each retry began with it.

**Fix.** Without a regular link, all links set the factor. Suppressed retiring replicas are asked last.

**Test.** `PlaylistNamesTest.ArchiveServesSegmentsAndPartsOfItsLastReplica`, seen failing before the fix.

**Cost.** None.

# `channel show` listed no problem while a recovery's archive was only partly copied

Found by a model that tested [that copy](bug-recovered-segments-keep-one-copy.md) (`operator/archive-copy-reported-complete`).

**How it showed.** The survivor, which was no new replica, lost its uplink for 5 s. `replica_backfilling` disappeared, its disk was replaced by the runbook, and the uncopied segments were lost.

**Cause.** A holder forgot a silent peer's inventory after 2 s, and then saw nothing missing.

**Fix.** While a survivor is silent, a gap or an empty log counts as backfilling. Readiness and repair do not wait for that, since the survivor may never return.

**Test.** `RecoveryArchiveTest.ReplicaReportsBackfillUntilItHoldsTheArchive`, seen failing before the fix.

**Cost.** If the survivor is lost for good before the copy ends, the problem stays until the archive expires.

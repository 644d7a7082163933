# An empty archive was reported as being copied while its survivor was down

Found by a model that tested the status of an archive's copy.

**How it showed.** A channel was recovered before its first broadcast, and the survivor was lost later. Three `replica_backfilling` problems stayed.

**Cause.** An empty log beside a silent survivor counted as not yet copied, even after that survivor had reported an empty log.

**Fix.** A survivor whose data this holder has copied in full is not awaited.

**Tests.** `RecoveryArchiveTest.CopiedEmptyArchiveIsCompleteWithoutItsSurvivor` failed before the fix. `operator/empty-archive-reported-backfilling` showed it.

**Cost.** None. That knowledge is in memory, so a holder that restarts while the survivor is silent reports the problem again.

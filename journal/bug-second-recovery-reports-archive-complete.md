# After a second recovery, the first archive counted as copied while its only source was silent

Found by a model that tested the status of an archive's copy.

**How it showed.** The first survivor had a new disk, and the second was cut off during the copy. `channel show` listed no problem, and the next disk replacement erased the only copy.

**Cause.** The status waited only for the archive's own survivors. The later survivor was an ordinary holder, whose silence is ignored.

**Fix.** The survivors of later recoveries count as survivors of every earlier archive.

**Tests.** `operator/second-recovery-reports-archive-complete` showed it. `RecoveryArchiveTest.CopyWaitsForTheSilentSurvivorOfALaterRecovery` fails without that line.
It passed on the old code, where [the false report of an empty archive](bug-empty-archive-reported-backfilling.md) hid the bug.

**Cost.** None known.

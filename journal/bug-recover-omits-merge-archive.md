# After `channel recover`, a merge's archive kept one copy

Found by a model that tested the change that keeps such an archive through a recovery.

**How it showed.** `channel show` listed no problem, so the runbook allowed a new disk for the survivor. The archive's segments then answered 503.

**Cause.** The recovery kept the archive's entry with its three old nodes. The checks of a replica's backfill read only the merges of the current generation, which a recovery clears.

**Fix.** [Later replicas copy a merge's archive](bug-remove-drops-merge-archive.md), and `list_archive_ids` gives every check the merges of earlier generations too.

**Tests.** The new assertion of `MergeTest.ArchiveSurvivesARecoveryOfItsChannel` failed before the fix. `operator/recover-omits-merge-archive` showed it.

**Cost.** Up to three more copies.

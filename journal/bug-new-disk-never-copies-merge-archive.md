# A merge's node with a new disk never copies the archive once another of its nodes is removed

**Open.** Found by a model that tested [the copies of a merge's archive](bug-remove-drops-merge-archive.md). `operator/new-disk-never-copies-merge-archive` is the expected failure.

**How it shows.** The node has no segment of the archive, which keeps two copies until it expires.

**Cause.** The merge's three nodes stay members of the archive. An empty one must reconcile with both others, and never copies as a holder does.

**Partly fixed.** `channel show` listed no problem, so the runbook allowed the next disk replacement, which could erase the last copy. Such a node now reports `replica_backfilling`.
The finder's script took a lasting problem for a failed setup; it now counts that as the bug.

**Left to try.** The member could copy finished segments without reconciling. Copying the log too would need a proof that the archive has ended, or its records could pass for accepted ones. Neither was tried.

# A survivor kept copying from the excluded replica after its loss

Found by a model that tested [the excluded replica's retained logs](bug-survivor-loss-before-copy-stalls.md), which caused it.

**How it showed.** A lagging survivor had not copied the merged tail when the excluded replica returned, answered it, and failed again. The channel stalled with both survivors up.

**Cause.** A reconciliation copied from any peer that had replied. With empty logs the excluded replica was never chosen; with its retained logs it tied with the other survivor, and its reply never expired.

**Fix.** While a merge excludes a replica, only the peers of this replica's own quorums are sources.

**Test.** `history/survivor_copies_from_lost_excluded_replica` failed before, and runs in CI.

**Cost.** None.

# `node remove` of a recovery's survivor returned before a merge's archive was copied

Found by a model that tested the release of an archive's holder, which caused it.

**How it showed.** After a merge with an archive and a recovery, the survivor was removed at once. 9 of 12 listed segments then answered 503.

**Cause.** A replica reported a holder as copied after reading only the archives of recoveries. The two changes were made side by side, and each passed its own tests.

**Fix.** It reports no holder while its copy of a merge's archive is incomplete.

**Test.** `operator/remove-survivor-outruns-merge-copy` failed before, and runs in CI.

**Cost.** The removal waits for that copy too.

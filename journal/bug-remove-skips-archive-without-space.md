# `node remove` returned without moving an archive that lacked space

Found by a model that tested [the rule that leaves a broadcast its space](bug-archive-copy-stalls-broadcast.md), which caused it.

**How it showed.** With `storage_limit_mib=400`, three removals after a recovery each succeeded, and the segments from before the recovery then answered 503.

**Cause.** A copy without space counted as finished, so that the node became ready. The same flag released the retiring replica, and with it a copy.

**Fix.** While the channel has a retiring replica, the report ignores the lack of space. Readiness does not change.

**Tests.** `RecoveryArchiveTest.RetiringReplicaIsKeptWhileTheCopyLacksSpace` failed before the fix. `operator/remove-skips-archive-without-space` showed it.

**Cost.** Such a removal, and further planned moves of that channel, wait until there is space or the archive expires. The replacement of a lost replica does not.

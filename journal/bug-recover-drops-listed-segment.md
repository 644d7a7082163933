# `channel recover` lost a listed segment that the survivor had synced in its log

Found by a model that checked clients' histories (`history/recover_drops_listed_segment`).

**How it showed.** The survivor lost power between a segment's listing and the sync of its file. After the recovery, that segment answered 503.

**Cause.** A restart forgets the commit index, and an archive has no writer to tell it again.

**Fix.** An archive applies every record whose commit its log proves, as for the [parts of its open segment](bug-recover-open-parts-503.md).

**Test.** `RecoveryArchiveTest.ListedPartsOfTheOpenSegmentKeepTheirUrls` restarts the survivor too.

**Cost.** None.

# After `channel recover` on air, listed parts of the unfinished segment answered 503

Found by a model that tested the running system (`delivery/recover-open-parts-503`).

**How it showed.** Parts 2.0 and 2.1, which the survivor had listed and served, answered 503 `unavailable` after the recovery.

**Cause.** An archive served a part only from its saved segment, and nothing finishes the open one.

**Fix.** The archive's [holders](bug-recovered-segments-keep-one-copy.md) copy the log, apply every record whose commit it proves, and serve those parts. An archive has no live edge, so the part carries its name.
An earlier draft served them from the survivor's memory alone. They would have been lost at its restart, which forgets the commit index.

**Test.** `RecoveryArchiveTest.ListedPartsOfTheOpenSegmentKeepTheirUrls`, which failed before the fix.

**Cost.** A request for an archived part fetches both the part and its segment.

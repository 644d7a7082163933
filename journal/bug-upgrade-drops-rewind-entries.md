# The first segment after an upgrade dropped 0.2.0's rewind history

It was found by a model that tested leads from reading. Rewind listed 0 to 9, and then only 4 to 11.

**Cause.** Records of 0.2.0 have no time, so their span counted as expired.

**Fix.** The history [uses no times](bug-known-clock-step-erases-rewind.md).

**Test.** `RewindPlaylistTest.KeepsSpansFromRecordsWithoutATime`, seen failing before the fix.

**Cost.** None.

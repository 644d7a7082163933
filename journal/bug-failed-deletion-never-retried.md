# Segments stayed on disk after a brief I/O error

Found by a model that tested the operator's tools.

**How it showed.** `segments/` was read-only for 3 s during `channel delete`. All 12 files were still there 50 s later.

**Cause.** The replica forgets a segment when it asks for its deletion, and the store only logged a failure.

**Fix.** The store repeats failed deletions every second. A later store of the same segment cancels the repetition, and both run in the order of that segment's queue, so a repetition cannot delete a new copy.

**Test.** `SegmentStoreTest.RepeatsAFailedDeletionUnlessTheSegmentIsStoredAgain`.

**Cost.** None without the fault.

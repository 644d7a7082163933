# `channel end` returned before a paused rendition had ended

It was found by a model that tested leads from reading. The command exited with 0 while `720p` answered 503, and was still to save segments.

**Cause.** `get_committed_end_count` skipped paused renditions.

**Fix.** It counts them. A rendition that stays paused [ends without cores](bug-known-paused-rendition-never-ends.md).

**Test.** `PlaylistLifetimeTest.EndWaitsForAPausedRenditionButNotForItsCores`, seen failing with the fix reverted.

**Cost.** Under encoder overload, the command can take 8 s longer.

# After an upgrade from 0.3.0, the playlists that a merge had ended answered 503

Found by a model that tested the operator's tools (`storage/upgrade-blocks-merged-playlists`). It was a regression of the [rule for a merge's end](bug-known-rolled-back-merge.md).

**Cause.** A merge of 0.3.0 has no outcome, and its excluded replica had dropped its logs, so none could follow.

**Fix.** Such a merge names no survivors. Its playlists stay ended, as 0.3.0 has served them already.

**Test.** `MergeTest.PlaylistThatAnEarlierReleaseEndedStaysEnded`.

**Cost.** None.

# A merge off air emptied rewind if nobody ran `channel end`

Found by a model that tested the running system (`delivery/merge-empties-rewind-without-end`).

**How it showed.** A rewind join offered `source.2`, `720p.1001` and `360p.1001`, each with no segment, although the segments were retained.

**Cause.** A join offered an old playlist only if its end was proven, and [only the excluded replica proves it](bug-merge-blocks-retained-playlists.md).

**Fix.** A rewind join after a merge adds `merge=N` to its playlist URLs. No viewer has seen that URL before the merge, so it can end with the survivors' last segment, whatever the excluded replica holds.

**Test.** `MergeTest.RewindUrlThatNamesTheMergeEndsWithTheLastSegmentOfTheSurvivors`, and the script, which failed before the fix.

**Cost.** If a disk was rolled back, that URL never lists what the excluded replica brings back. The URL without `merge` does.

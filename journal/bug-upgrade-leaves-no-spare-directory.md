# After an upgrade, `channel delete` still failed with full disks

Found by a model that tested the upgrade from 0.3.0. It is [an earlier bug](bug-delete-fails-with-full-disks.md) by another route: no record changed between the upgrade and the filling of the disks.

**Cause.** Only a save created `directory.spare`, and a node that loads a current snapshot saves nothing.

**Fix.** Loading a snapshot reserves the spare too.

**Test.** `DirectoryStoreTest.ReservesSpaceOnLoadingASnapshotWithoutASpare` failed before the fix.

**Cost.** None. A disk that is already full at the upgrade has no spare until a start or a save finds space.

**Avoided.** Sizing the spare by the loaded file, which is padded, would have grown both files at every restart.

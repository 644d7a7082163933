# `channel recover` deleted a merge's archive

Found by reading, by a model that fixed the recovery's archive, and reproduced with the scripted cluster only. It needs a merge after a rolled-back disk, the third replica's return, and then the loss of two disks within the retention.

**Seen.** The surviving replica deleted the segments that only it had saved, and their listed URLs answered 503.

**Cause.** A recovery moves the channel's merges into its archived generation. The directory derived merge archives only from the current generation, and treats an archive that it no longer derives as deleted.

**Fix.** It derives them from archived generations too, under the same id, and a segment request follows both steps. They expire with the recovery's archive.

**Test.** `MergeTest.ArchiveSurvivesARecoveryOfItsChannel` failed before the fix. With only the directory's half, the files stayed but were not served.

**Cost.** None. Such an archive is not copied to the new replicas.

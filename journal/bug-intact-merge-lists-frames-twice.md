# A merge of intact disks can list frames under both names

**Open.** Found by a model that checked clients' histories. `history/intact_merge_lists_frames_twice` is the expected failure. Release 0.3.0 passes it, because it ends the old playlist without proof.

**How it shows.** After a power loss, a merge and the third replica's return, `source/4.seg` and `source.2/4.seg` hold the same 60 frames. No disk was rolled back.

**Cause.** Only the excluded replica has the segment's commit record. The survivors cannot prove the commit, and list the frames under the new name. The archive then lists them under the old one.

**Why the two rules conflict.** Let the excluded replica and one survivor have the commit record, let the segment be listed, and roll that survivor back. The three disks are then the same as here.
In that history, an end tag before the segment makes the old playlist go backwards (P8). In this one, listing it repeats frames (P7). The new name has listed them by then, unless the merge waits for the third replica, which breaks P23a.

**What is left.** The old playlist could answer 503 for good, which is the [bug that the archive fixed](bug-unlisted-segment-blocks-merged-playlist.md). No code was tried.
If the frame log has no unmerged commit, the archive could end at its last proven segment instead of its last frame. That would repeat one segment instead of two.

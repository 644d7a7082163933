# After a merge of two intact disks, the old playlist stayed at 503 if the third disk was replaced

Found by a model that tested the running system (`storage/merge-blocks-retained-playlists`).

## How it showed

`source/playlist.m3u8` had listed segments 0 to 2. After the merge, and the third node's return with an empty disk, it answered 503 `rendition_shed` until it expired. Release 0.3.0 answered 200.

## Cause

Only the excluded disk gave a merge its outcome, and nothing recorded that this disk was gone.

## Fix

Once that node votes again without its logs, a controller records `excluded_logs_lost`, and the playlists end. Had the node returned before the merge, the replicas would have reconciled on the same two disks.
If the old disk returns after all, its commits are still archived.

## Why a plain reload before that cannot be 200

Take two histories. In the first, A loses power and C is lost. In the second, B is also cut off for a while, A and C commit and list one more segment, and A's disk is rolled back to before that.
A and B then hold the same bytes in both, and no other node need remember the segment. A plain reload carries nothing about its viewer, so it gets one answer in both.
The playlist that A and B can build goes backwards in the second history, where only one disk has lost data, so P8 applies. Commit records do not help: they prove that a segment was committed, not that nothing followed it.

Two requests can be answered, and are: a blocking reload for a proven entry, and a [rewind URL that names the merge](bug-merge-empties-rewind-without-end.md).
If the third replica was replaced by another node and never returns with its disk, a plain reload stays at 503.

## Test

`MergeTest.OldPlaylistEndsOnceTheExcludedReplicaVotesWithANewDisk`, and the script, which failed before the fix.

## Cost

If a survivor was rolled back and the third disk is lost as well, the ended playlist can be shorter than one that a viewer saw. Two disks have then lost data together.

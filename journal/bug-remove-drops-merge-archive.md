# `node remove` left a merge's archive on the removed nodes

Found independently by a model that tested the operator's tools and one that checked clients' histories.

**How it showed.** After `unmerged_data_archived`, the three replicas were removed in turn. Each removal succeeded, the old playlist answered 503 after the second, and its segments after the third. They were the only copy of acknowledged frames.

**Cause.** The archive's membership was fixed at the merge, and nothing repaired it. Automatic replacement had the same fault.

**Fix.** The channel's other assigned nodes are retiring replicas of the archive, and copy it as the holders of a recovery's archive do. A new replica reports its backfill only afterwards, so a removal waits for the copy.
A holder serves and confirms a live edge that has ended, since that is final. A barrier counts a quorum of the channel's present replicas: either it is one of the archive, or it has a holder, whose edge is final.

**Rejected.** Letting `node remove` wait until the archive expires would hang for a retention period, and not help after a loss. Copying only the segments left the playlist at 503.
Serving the ended playlist without a barrier would let an isolated node answer for a deleted channel.

**Tests.** `MergeTest.ArchiveMovesWithTheReplicasOfItsChannel` failed before the fix. `operator/remove-drops-merge-archive` and `history/remove_drops_merge_archive` showed it.

**Cost.** A copy at each later replica. While it has holders, the archive's replicas exchange a status twice a second. An archive that has not ended still needs its three nodes to end.

# An excluded replica deleted the last copy of listed segments

Found by a model that tested storage (`storage/excluded-replica-deletes-last-copy`).

## How it showed

One replica had been down and a second had a new disk. Before their backfill ended, all power failed, and the third replica returned after the merge.
It deleted all 15 source segments, and 14 of them were then on no disk.

## Cause

`ReplicaLifecycle::exclude` took the merge as proof that the survivors had everything. A merge only compares tails, and a replica is `intact` before it has backfilled.

`ReplicaService` made the same mistake in three more places. It deleted a channel's data at once when the directory did not know its id, at runtime and in its
constructor, and when the membership no longer named the node. An outdated record that reached the node was enough for each.

## Fix

| Case | Now |
| --- | --- |
| Excluded | The replica drops its logs and the renamed segments, and starts again with the lower segments. That is the existing state of a node whose write-ahead log was corrupt: it serves them, and peers backfill from it |
| Not in the membership | The replica sends its inventory to the members. Each copies what it lacks, and confirms after the sync. A quorum of confirmations, or the retention period, ends the replica |
| Unknown id | Logs and segments stay for the retention period, also through trims of the write-ahead log, and the replica resumes if the id returns |
| That id's tombstone | Deleted at once, as before |

A deletion is not synced, so a power loss could bring a renamed segment's file back. A replica now forgets such a file when it reads it.

Keeping the excluded replica stopped until the survivors had backfilled was rejected: in three cabinets the channel would lack its third copy meanwhile, and the node would then copy everything back.

## Test

`HandoverTest`: two tests each for the excluded replica, the unassigned one and the unknown id. All six failed before the fix.

## Cost

A replaced replica frees its disk up to 500 ms later. The first version also [kept deleted segments](bug-recreation-keeps-deleted-segments.md) after a re-creation. There is one new peer message.

# An I/O error is not corruption

## Problem

One `ENOSPC` from `fdatasync` at startup made two replicas discard intact logs. Reading the storage code for the same mistake found
four more: a read error of the log; `EIO` on a segment, which deleted it; and any read error of `directory` or `revoked-ids`, after which
the node started without the file and later overwrote it.

To see the whole kind, a script started one node 25 times under `strace -e inject`, failing the k-th `fdatasync`, `read`, `openat`,
`getdents64`, `newfstatat` or `writev` on a path in its data directory. It counted a case as lost if the log reported corruption or
recovered nothing, or if a segment file was gone.

| | Taken for corruption | Process exits | Runs on |
| --- | --- | --- | --- |
| 0.2.0 | 3 | 14 | 8 |
| With the changes below | 0 | 1 | 24 |

The one exit was the open of the directory's lock, which now retries too.

## Decisions

**Reads at startup: retry for a second, then exit.** Starting as an empty disk is safe for one replica, and fatal for two. A node that exits
with a permanent `EIO` is replaced like any lost node.

**A failed sync at startup: neither retry nor exit.** Both were the first plan, and both are wrong for the same reason: Linux reports a
writeback error once, so the second `fdatasync`, in this process or the next, can succeed without the data being durable. The node already has the
right mechanism for a failed sync, which is to write its state from memory to a new file. The log therefore returns its entries and starts failed.
Only the newest file is synced now, since each earlier one was synced before its successor was created.

**An unreadable segment stays.** 0.2.0 deleted on `EIO` so that a bad sector was repaired. Treating `EIO` as harmless alone would have lost that. The
segment is instead marked, and backfill renames a peer's copy over it. It stays in the replica's status: if it were hidden, a new member would
report a complete backfill, and a retiring replica with the only copy and a transient error would be released.

**Corrupt files move to `damaged/`.** The log moves as a whole directory. File by file, a crash leaves either a prefix, which looks like a
rolled-back disk, or a suffix, which looks like a trimmed log.

Not kept: the dropped last batch of a torn write. It is normal after a power loss, and is deleted with its file at the next trim.

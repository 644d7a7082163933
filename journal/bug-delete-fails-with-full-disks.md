# `channel delete` failed if two of three cabinets had full disks

Found by a model that tested the running system. Another file filled the file systems of two of three nodes, and the command ended with
`etcd has the change, but nodes in two cabinets did not save it within 19 s`.

## Cause

An [earlier fix](bug-confirmed-change-lost-with-etcd.md) made each change wait for the nodes' `directory` file, and each save of it needed space for a new file.

## Fix

A save overwrites the preallocated `directory.spare`, syncs it, and exchanges the two names. Both files keep an eighth and 16 KiB of padding.

| Alternative | Assessment, by reasoning |
| --- | --- |
| Confirm a deletion without the nodes | A power loss that takes etcd would revive the channel |
| Delete a reserve file before the save | Whatever filled the disk can take that space first |
| Overwrite the one file | A torn write loses the whole directory |

## Test

`DirectoryStoreTest.SavesGrowingSnapshotsWhileDiskIsFull` failed before. The reproduction passes.

## Cost

A second copy of the snapshot. A copy-on-write file system, or one without `RENAME_EXCHANGE`, still needs free space. So does a snapshot that outgrows its padding.

## Mistakes on the way

The first version also padded the very first file. Under a test's small storage limit, `damaged/` then had no room for it.

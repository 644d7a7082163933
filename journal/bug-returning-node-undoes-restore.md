# A returning node undid a restore, and crashed the others

Found by a model that tested the operator's tools. After "Every disk is lost", a recovery, a rotation and a deletion, one node returned with its old disk. All three changes were undone, the new segments were deleted,
and a viewer's request ended a node with SIGSEGV.

## Cause

The restore wrote in era 0, below the old node's versions, which therefore won. The undone recovery moved an id from the archive back to the channel. `Directory::replace_channel`
then erased that id for the archive's tombstone, and callers of `find_channel(id)` dereferenced null.

## Fix

Records merge by [stamps](bug-stale-nodes-verify-empty-etcd.md). A restore that changes anything first starts an era above the backup's, so every old node uploads and then reads the whole store. The era count rises by 16,
because a backup arrives in pages, and a fifth era in a row would fence the store. A node that reports a registration which the store lacks also starts an era; that covers a new cluster without a restore.

`Directory` erases only an entry's own id, and refuses an id that belongs to another name.

## Test

`NodeThatReturnsAfterRestoreUndoesNoChange`, `NodeConvergesWithNewStoreThatHasPassedItsRevision` and both `DirectoryIdTest` cases failed before the fix. The reproduction passes.

## Cost

Such a restore makes each node upload and download its directory once, and other requests in progress get 503.

## Not built

A configured cluster id, with a new one for the rebuilt cluster. Existing clusters have none, and the returning node's later changes, which are now merged, would be lost.

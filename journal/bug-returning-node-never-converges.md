# A node never converged with an etcd that had passed its revision

Found by a model that tested storage and repair. A node returned after "Every disk is lost", once the new etcd's revision exceeded the old one's. It was ready, and answered 503 for the recovered channel without end.
The model that fixed it then showed a loss with the same cause: a channel created after a copy of etcd was taken stayed missing, if its nodes returned after the restored copy had repeated their revisions.

## Cause

Only a higher version revealed a rollback. Such a node kept its cursor, so it neither uploaded its records nor read the earlier ones.

## Fix

A [restore starts an era](bug-returning-node-undoes-restore.md). For every other case, a complete response to a report has the sum of the records' checksums. A node whose sum differs uploads its directory, and reads the store from the start.
Verification now needs half of the nodes in era 0 too, unless the silent ones are all in one cabinet.

## Test

`OldCopyOfStoreLearnsChangesAfterItHasRepeatedTheirRevisions` failed before the fix. `NodesUploadNothingToStoreThatLostNothing` checks that concurrent writes cause no false difference.

## Cost

Ten bytes in each response. A node with a record that the store refuses uploads again, 5 s later each time.

# A backup omitted a confirmed revocation

Found by a model that tested the operator's tools.

**How it showed.** The first controller was off during a revocation, and returned without etcd. `cluster backup` succeeded with `"revoked_ids": []`.

**Cause.** The channels and the revocations came from two independently hedged requests, and the stale controller won the second.

**Fix.** Taking both from one controller was the first idea. It is not enough, because one controller suffices to confirm a revocation, so any single
list may lack it. The backup has the union of all unrevoked controllers' lists, and fails if the one that gave the channels gives none. If a controller is silent, it also
asks up to eight nodes, and takes each id that two of them hold. One node is not believed, since a node's key must not be able to revoke anything.

**Tests.** `AdminClientTest.BackupHasTheRevocationsOfEveryController`, `AdminClientTest.BackupHasTheRevocationsThatASilentControllerGaveToTwoNodes`.

**Cost.** With a silent cabinet, a backup takes up to 10 s longer.

# Three erased cabinets passed as a new cluster

It remained from an [earlier fix](bug-empty-node-verifies-empty-etcd.md), and a model reproduced it. Three cabinets lost every disk, and started without a fourth that was intact. After 4 s, `channel list` succeeded and was empty.

## Cause

Any three cabinets ended the wait of a store without channels, although the nodes' settings named a fourth controller.

## Fix

A node's registration records the configured controllers that the store lacks. The wait lasts until they have registered, and every controller's cabinet has a node.

## A regression

`cluster accept-store` ended that wait only at the controller that received it, as a model that tested this fix found. Summaries now carry the acceptance while the store has no channel.
`operator/accept-store-affects-one-controller` failed before, and passes; `AcceptanceOfNewStoreReachesEveryController` guards it.

## A second regression

The wait for a node in each controller's cabinet had no end. `operator/returning-node-undoes-restore` rebuilds a cluster by the runbook while one cabinet's only node is off, and its first command then never succeeded.
That wait now ends after `replica_timeout`, when nodes count as lost elsewhere too. An intact node that starts later still brings its channels back, but the list is empty until then, unless [a controller has kept its disk](bug-late-node-passes-as-new-cluster.md).
The unit test's second wait fell from 30 s to 15 s, and `RebuiltClusterDoesNotWaitForTheLostNodesOfARunningController` covers the end of the wait.

## Test

`operator/erased-cabinets-pass-as-new-cluster` failed before, and passes. It took a list that keeps failing, which the promise allows, for a failed setup; it now starts the fourth cabinet and checks the list then.
It also failed in about one run in four, probably because it stopped the cluster when the intact node had saved only the unfinished creation. With a wait of 3 s there, 14 runs of 14 passed.
`StoreIsNotNewWhileCabinetOfAConfiguredControllerIsSilent` covers the controller.

## Cost

A new cluster accepts its first channel once all those processes have started, or after `cluster accept-store`.

## What remains

**Open:** if no running node's settings name the intact cabinet, or its other nodes are erased too, the disks, settings and messages are those of a new cluster. `operator/erased-seed-cabinets-pass-as-new-cluster` is the expected failure.
Only a new step in every installation could separate the two, and the documented first start would stop working.
The evidence file in shared memory could show that a node had data, but not after a reboot or on a new host. With every controller in the settings, or with nodes that keep their disks as P23b requires, the case does not arise.

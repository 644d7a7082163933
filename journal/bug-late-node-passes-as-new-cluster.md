# An intact node that started late did not protect its channels

Found by a model that tested the [24 s limit](bug-erased-cabinets-pass-as-new-cluster.md#a-second-regression) on the wait for a cabinet's nodes. etcd and three cabinets lost their disks, and the fourth's node started 30 s after its controller.
`channel list` was empty, and a new channel of the same name gave a URL a second body.

## Cause

That controller had kept its disk, but nothing on it showed that the cluster had had a channel.

## Fix

A controller creates its file `tombstones` when it reads its first channel. If it has that file and etcd has no channel, it tells the other controllers, and all wait without limit for a node in each controller's cabinet.

Any earlier start of the controller was considered as the evidence, and rejected: a restart during an installation would then block a new cluster.

## Test

`operator/late-node-passes-as-new-cluster` failed before, and passes. `StoreOrderTest.StoreIsNotNewIfOneControllerHasReadAChannel` guards it.

## Cost

If that cabinet's nodes are lost too, the cluster needs `cluster accept-store`. If every controller has lost its disk, the limit of 24 s stays: the runbook's rebuild after the loss of every disk looks the same.

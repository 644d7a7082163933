# A local restore discarded a healthy etcd

Found by a model that tested the operator's tools. `channel create`, `cluster down` and `cluster restore` lost the channel.

## Cause

`run_restore` took "no controller answers" for a lost etcd, and moved the data of three intact members away. The nodes had not yet saved the change.

## Fix

The command first starts the controllers and the members that have data, and asks the members themselves for a linearizable read. It replaces etcd only if fewer than two have data, or after 30 s without a quorum.
Members without data are not started then, because they could form a second, empty etcd. Changes are now also [on the nodes' disks](bug-confirmed-change-lost-with-etcd.md) when they are confirmed.

## Test

`test_restore_keeps_the_etcd_of_a_stopped_cluster` fails with release 0.3.0. The reproduction passes.

## Cost

A restore waits 30 s for members whose data is damaged.

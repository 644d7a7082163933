# One node with a new disk verified an emptied etcd

Found by a model that tested the operator's tools. During a rebuild of etcd, `cluster backup` overwrote its file with no channels, and a join of an existing channel got 404.

## Cause

An empty store and one empty node counted as a new cluster.

## Fix

A store without channels answers no lookup and no admin request until it has had nodes in three cabinets for `node_timeout`, or until `cluster accept-store`. Nodes still register, so hosts start in any order.
`cluster up` knows that its cluster is new, and accepts the store itself.

## Test

`EmptyNodesDoNotProveThatClusterIsNew` failed before the fix. The reproduction passes.

## Cost

A controller of a cluster without channels is ready 4 s later.

## What remains

Three cabinets with new disks, while every intact node is silent for 4 s, cannot be told from a new cluster. Requiring `accept-store` always would close that, but the documented first start would stop working.
The intact nodes' records are merged when they report.

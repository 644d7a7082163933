# A restart cleared the fence of a second etcd

It came from the journal (K2). Two etcd clusters with one token overtook each other's eras until one was fenced, and a controller's restart began that again.

## Cause

The fence was in the controller's memory.

## Fix

The controller writes the key `fence` into its etcd, which fences every controller that reads it. Changes that either cluster confirmed are on nodes, and reach the other by [stamps](bug-stale-nodes-verify-empty-etcd.md).

## Test

`SecondStoreTest.KeepsFenceWhenControllersRestart`. It also showed that `GET /v1/cluster` at a fenced controller got 503 if a tick came before etcd's answer; that is fixed.

## Cost

A fenced etcd can only be rebuilt.

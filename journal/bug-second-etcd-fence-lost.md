# A restart cleared the fence of a second etcd

It came from the journal (K2). Two etcd clusters with one token overtook each other's eras until one was fenced, and a controller's restart began that again.

## Cause

The fence was in the controller's memory.

## Fix

The controller writes the key `fence` into its etcd, which fences every controller that reads it. Changes that either cluster confirmed are on nodes, and reach the other by [stamps](bug-stale-nodes-verify-empty-etcd.md).

A controller also refuses a change unless it hears most cabinets, so the two sides of a partition cannot both confirm one.

## Test

`StoresOnBothSidesOfPartitionConfirmNoConflictingChanges` failed before that rule. Without the stored fence, so does `SecondStoreTest.KeepsFenceWhenControllersRestart`. It also showed that `GET /v1/cluster` at a fenced controller got 503 if a tick came before etcd's answer; that is fixed.

## Cost

A fenced etcd can only be rebuilt. With most cabinets lost, changes need `cluster accept-store`.

## What remains

Both sides can still count a majority, if an operator accepts the store of the smaller one, or if the partition divides cabinets. Conflicting changes are then both confirmed, and one later replaces the other. That was not run.

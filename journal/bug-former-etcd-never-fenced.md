# A controller on a former etcd was never fenced

Found by a model that tested the operator's tools. Two of ten cabinets returned with a former etcd. Their controllers logged no `store_fenced`, and advised `cluster accept-store`.
That command failed, but verified the former etcd, so later lists and backups lacked a channel.

## Cause

Only nodes and the summaries of controllers carried the replaced ids. No cabinet preferred those two controllers, and summaries go only to the controllers in the sender's etcd.
Separately, a controller accepted the store before it checked that it hears a node.

## Fix

A controller answers the summary of one that is not in its etcd with the replaced ids. A controller that hears no node refuses `accept-store` before it has any effect.

## Test

`operator/former-etcd-never-fenced` failed before, and passes. `FencesFormerStoreWhoseControllerHearsNoNode` covers both causes.

## What remains

If every controller has a new id or address, a former one is fenced only once a node reaches it. Until then it stays unverified, and answers 503.

# A controller with a new disk emptied etcd's revocation list

Found by a model that tested an [earlier fix](bug-revoked-controller-writes-etcd.md), which caused it; no release has it. One controller started with an empty data directory while the others were down, and the revoked controller wrote to etcd again.

## Cause

To let a rebuilt cluster reuse an id, a controller replaced `etcd_crl_file` with its own list once it heard most cabinets. But only other controllers send it their lists.

## Fix

A controller adds its ids to the file's entries. It drops the others only once it hears most cabinets, a node has reported to it, and every peer's last message had the digest of its own list. A node that lies can only keep an entry.

## Test

`network/new-controller-disk-clears-etcd-revocations` failed before, and passes. `EtcdCrlWriterTest` covers the rule, and `operator/rebuilt-cluster-keeps-etcd-revocations` still passes.

## Cost

In a rebuilt cluster, the member beside a controller that no node reports to keeps refusing a reused id. If every controller loses its disk, the lists still need `cluster restore`, and a controller that hears only nodes with new disks drops the entries.

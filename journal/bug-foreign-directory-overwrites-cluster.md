# Another cluster's data directory overwrote channels

Found by a model that tested the operator's tools. A host came from a staging cluster with new credentials and its old data. The channel of the same name lost its segments and its key.

## Cause

Nothing bound a data directory to a cluster, so the node's higher versions looked like a rollback of etcd. By reading, a controller's directory would have spread its revocations in the same way.

## Fix

Each node and controller records the public keys of its authorities in the file `authorities`. It refuses to start, before it changes a file, if it trusts none of them. The documented replacement of an authority has a step
with both, so it passes. For directories of earlier releases, and clusters with one authority, a node also refuses a directory that has neither its id nor the host of any configured controller.

| Alternative | Assessment, by reasoning |
| --- | --- |
| A configured cluster id | Protects only those who set it |
| An id that etcd generates | An emptied etcd could adopt the wrong id, or exclude the intact fleet. The node would open its files before it learned the answer |
| Refuse any other node id | A revoked node gets a new id, and may keep its disk |

## Test

`test_process_refuses_the_data_of_another_cluster` fails with release 0.3.0, for a node and for a controller. The reproduction passes.

## Cost

One more file. A process that missed the step with both authorities needs that file deleted; the error says so.
Not detected: a directory with the same node id, if the clusters share an authority, or if it was last used by 0.3.0 in a cluster with the same addresses.
The first fix accepted a 0.3.0 directory in which any node had this id; a model that tested it overwrote a channel that way. The host must now match too.

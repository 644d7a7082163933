# A restored or emptied etcd

## The problem

In 0.2.0 a channel's version was a counter in its etcd record, and a node ignored any version that was not above its own. After
older data was restored on all members, a rotation got a version that the nodes already had: they kept the old key and refused the new
one. A channel that the copy lacked could be created again with generation 0, so `0.seg` got a second body. The only guard was a
revision in each controller's memory. It made a running controller refuse the store for good, and a restart removed it.

## Options

| Option | Assessment |
| --- | --- |
| Keep the highest revision on each controller's disk | Detects, but repairs nothing, and fails when a host's etcd and controller are restored together |
| Make `cluster restore` the only legal way, and raise the counters there by a margin | A copy of the data directories bypasses it. It also revives the backup's keys |
| Ask the nodes about a channel before each write | Safe, but lost channels are never listed or repaired, and the nodes' cursors stay ahead of the store |
| Replay the directory of the node with the highest revision | Misses the last second: a creation is pushed to its roles first, and one node's cursor says nothing about those |
| **Verify before writing, start an era, merge every node's directory** | Chosen. One mechanism covers a copy, an empty store, and a cabinet that returns later |

Only the last was built. A node's directory has every field that matters; the store's other fields (down, the frame rate, who backfills)
are derived again. So a backup is needed only when the nodes' disks are lost too, and `restore` only adds what is missing.

## Details that the first sketch got wrong

All were found by reasoning, before any run. I then removed six guards one at a time. Without the wait for the fleet, 16 tests failed, and without
withholding entries, 3. No test noticed the other four (the wait for uploads, the random era, the write's comparisons, the membership number), so each now has its own.

- **Any write can hide a rollback**, by raising the revision to the fleet's. So nothing is written before verification, not even a
  node's registration. But a controller must register to receive the summaries with which it verifies. Its key therefore counts neither for the
  store's version nor for the nodes' cursors.
- **A counter per channel cannot be compared with the store.** A version is now the era and the write's own revision, so whatever a
  node holds, from a push, a peer or a replica's log header, is evidence. Records of 0.2.0 keep their counters, which are below their revisions.
- **Restoring one copy twice gave the same era twice**, and nodes of the first would have skipped their upload. An era's low 16 bits are random.
- **A write can be in flight during the restore.** Each write also compares the era's key, and the newest key that its controller has read.
- **A read of changes can miss the era's key**, whose revision may be below the reader's. Each poll now reads that key, where it read an empty one.
- **A lost write may have used the next membership number.** The first change in an era takes the era as its high bits.
- **A node with an empty disk could learn a replaced key** from the old copy. An unverified controller sends no entries and answers no lookup.

## Cost

Steady state: two integers in a report, two comparisons in a write. After every controller restarts with a cabinet silent but not yet marked down,
admin requests wait `node_timeout`. With most cabinets lost, they wait for `cluster accept-store`: a timeout there would
trade safety for time. A rollback makes each node upload and download its directory once. With 4 nodes and 400 channels on two shared cores
(loopback, one run), `channel list` answered 3.9 s after an empty etcd and the controllers were started, with all 400 keys. It was not measured on a large fleet.

Revocations are not in etcd. Controllers accept none from nodes, since a stolen node could then revoke everyone, so a backup includes them.

## Repeated creations and rotations

A creation that committed and lost its response left a channel whose key nobody had.

| Option | Assessment |
| --- | --- |
| Store the response, encrypted, under an idempotency key | Needs a cipher, and expiry |
| The client chooses the stream key | Simple, but a client may choose `final-2027`, and a late retry of a rotation revives a replaced key |
| Key = hash of the idempotency key | The same two faults |
| **Key = HKDF(random salt, request); the record keeps the salt** | Chosen. Neither the store nor the idempotency key gives the key alone, and a replaced salt never returns |

## Two stores at once

An outside run followed the runbook literally. Two former members returned with deleted data and their old settings, and formed a second, empty etcd.
Nodes carried each store's era to the other, and each store took that for its own rollback: 88 `store_rolled_back` in 3 minutes, and
a creation took 61 s. The 4,095 eras would have lasted about 45 minutes. I had assumed that a store which is behind is the only store.

| Option | Assessment |
| --- | --- |
| Only correct the runbook | A host that is off cannot be disabled before it returns |
| Controllers compare their stores | An empty store lists no other controller, so only nodes connect the two |
| Start no era while a node was recently served by a verified store | A timer, which delays every restore, and an outage of the right store hands the fleet to the wrong one |
| Record each era's parent, and stop at a child of one's own era | Stops the right store about half of the time, and refuses an ordinary restore of a copy |
| **Nodes remember the `cluster_id` of each verified store, and report those that they left** | Chosen. The former members have the original id, so the right store wins. Verification hears most cabinets, and so a node that knows |
| **At most four eras without a lost write** | Chosen as well, for two stores with one id, such as a kept token. It bounds the era, but either store may win |

Only the last two were built. At first only reports had the ids. With real processes the eras stopped, but no fence was set: the nodes had left the degraded
controllers before they knew the new id. Probes, which a node sends to its preferred controllers every 5 s, now have them too. A controller that no node
contacts stays unverified, and raises no alert.
 Nodes record only verified stores: otherwise a stray empty etcd could fence the right one. `accept-store` does not lift a
fence, because a new token always does, and the nodes rebuild that store. A node also kept the pages of an unfinished upload for a higher era, which no
store would accept after a fence. It now uploads for the era of its controller.

## A lost write whose revision was repeated

In one of 100,000 seeds (36308), the store was restored 9 ms after a controller's write. Another controller repeated that revision before the writer's next
read, so the writer kept a record that the store lacked. Its later writes all failed, and a lost node was never marked down. A read must now
contain the reader's newest unread write. Still undetected: a write that only one controller had already read, and that no other process heard of, when
its revision is repeated before that controller's next read. Its writes then fail safely until a later change or its restart.

# Events and webhooks

## Problem

A backend could learn of a broadcast only by polling every channel. P32 asks for one start and one end of each session, in order and under stable ids, also if no controller ran at the time.
Controllers knew only `ReplicaReport.on_air`, a level that is sampled once a second: it misses a short session, a replacement, and everything during their outage.

## Where events come from

| Option | Verdict |
| --- | --- |
| The controller compares successive reports | Misses the cases above |
| The ingest node sends them | It is the process whose loss ends a session. It also cannot know whether an end was committed |
| Each replica keeps an outbox on its disk | A replica that adopts a peer's base skips records, and a new member starts without any. It needs its own copying and merging |
| A history in each frame record | Puts bytes on the media path |
| **A history in each epoch's first record** | A session starts only with an epoch, and each record has the whole state, so the history plus the state gives every event. Replication, restarts, replacement and merges come with the log |

The history travels in a grant, which is on the path of an ingest failover. A fixed 64 sessions would add about 6 KB to each grant of a busy channel, and still lose the 65th. So the granting replica trims what a controller has confirmed: a grant normally has 6 events, about 250 bytes, and up to 512 during an outage. Grants of rendition logs have none.

Counting events was the first idea for their numbers. A merge of a rolled-back disk would reuse those counts, and the store would then drop real events as duplicates. Numbers follow from the epoch instead, and ids from the session's first epoch.

Refusals must not write to the log, since anybody can cause them, and a channel without a quorum cannot commit that it is degraded. Both therefore stay in the replicas' memory. The price: they are lost if all three restart while no controller runs.

`broadcaster_silent` and `broadcaster_gone` cause no `channel.degraded`. Every publisher that vanishes would otherwise produce two more events before its end.

## Where they are stored

| Option | Verdict |
| --- | --- |
| In the channel's record | Each write goes to every node. No order across channels for a cursor |
| One key per event, with a lease | Controllers treat a deleted key as a restore, and a million keys are 500 pages of a full read |
| On the controllers' disks | A second consensus |
| **A ring of pages in etcd** | No deletion and no clock. A page's compare-and-swap orders the log, and makes the check for duplicates exact |

The ring is bounded by count, not by age: expiry by age would let one wrong clock erase it.

| A full ring of 1,048,576 events, names of 16 bytes, three controllers and etcd on three cores | Empty | Full |
| --- | --- | --- |
| Bytes per event; etcd's database | | 61; 67 MiB |
| A controller's resident memory: after following the writes; after a restart | 30 MiB | 102; 165 MiB |
| `cluster up` of the stopped cluster (one run; three runs) | 2.5 s | 4.0 to 4.9 s |

The controller's thread stalls for 0.5 to 0.7 s while it reads that log at its start. etcd's history adds up to 65,536 versions of a half-full page, about 260 MB by calculation, until its compaction.

Webhooks are in the record of the playback keys, which nodes, backups and the merge after a restore already handle. A file on the controllers would keep the secrets from the nodes, but would not survive the loss of the control plane's disks, which channels do. A node can forge events by its reports anyway.

Events themselves are not in backups. After a new era, a cursor cannot prove that nothing was lost: even one that is still inside the restored log misses what followed the copy. So every cursor of another era gets 410, at the price of a needless one after a `cluster restore` into an intact etcd.

## Delivery

One request at a time would carry 20 events a second to a receiver that takes 50 ms. A single offset as the progress would let one event that always fails hold up every channel, and make the next owner repeat thousands. The progress therefore lists the pending offsets, and channels proceed independently.
Each webhook has its own libcurl thread, since libcurl 7.88 waits for its resolver thread when it abandons a request.

The specification's example schedule waits 5 minutes before the third attempt. With order per channel, a receiver's restart would then delay a channel's later events by that much. The delay is capped at 32 s instead, and a dead receiver gets two requests a second in all.

## A burst of starts

`tools/measure_events.py`: 3,000 sessions of one frame in 10 s, so 6,000 events. 12 nodes, 6 controllers, etcd, the publishers and the receiver shared 8 cores of a busy machine. The receiver verified each signature, and every event arrived in every run.

| Channels | Starts were accepted within | From `READY` to the webhook: median, p99, worst | From `HELLO`: worst | Repeated requests |
| --- | --- | --- | --- | --- |
| 300, three runs | 10.1 to 10.3 s | 0.07, 0.17 to 0.32, 0.22 to 0.42 s | 0.46 to 0.95 s | 0 to 939 |
| 300, a receiver that takes 50 ms | 10.1 s | 0.08, 0.29, 0.38 s | 0.68 s | 184 |
| 3,000, two runs | 18.7 s | 0.14, 1.5 to 2.6, 1.9 to 2.8 s | 14 to 15 s | 0 |

With 750 replicas each, the nodes saturated, and refused about 4,000 attempts as `overloaded`, so those rows say little about events. The cores were 2% idle, and functions of events had 1.6% of the samples.
The repetitions are probably the change of the webhook's owner, 4 s after the cluster's start; I did not confirm that.

## What went wrong

- `channel end` before a channel's first session made that session's end look like the end of a broadcast. The unit test found it.
- A replica that was cut off and replaced could still deliver its `channel.degraded`, and nobody would follow it with a recovery. I first let only members count, and had them repeat their view after a restart. A new check that no channel stays degraded then failed in 10 of 500 seeds.
  Seven were true: an ingest node whose clock ran four times too fast measures an input lag that lasts. In one of the other three, a queued degradation was appended after a controller had confirmed the report with its recovery. No rule on edges closes every such race, so `RecoveryMonitor` compares the stored state with the replicas' periodic reports.
- The checker first required every start and end after a restore of etcd. Two of 100 lifecycle seeds restored etcd after a new ladder had deleted the earlier replicas, while the failing webhook was behind. No copy of those events exists then. The checker now accepts that only for a consumer that was told of the restore, and the manual states it.
- Controllers own nothing in their first 4 s, which would delay the first events of a new cluster. Until then, the controllers that are up choose among themselves.

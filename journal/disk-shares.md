# Shares of a disk, and space for repair

## Problem

0.2.0 had one rule: under 64 MiB free, refuse every frame and report the disk as unavailable. Both failures were reproduced with real processes on
loopback, on a shared machine, with retention and disks scaled down. Each row is one run.

**A fast publisher.** Three nodes with 100 MiB; two small channels; a third sends 6 Mbit/s of media at 20 times real time for 40 s.

| | Longest stall of the other channels | Fast channel: acknowledged, listed frames |
| --- | --- | --- |
| 0.2.0 | Over 42 s, until the run ended | 676, 660 |
| Pacing and shares | Under 0.1 s | 518, 518 |

Pacing alone would not have been enough: the paced channel used up its share after 25 s, at real time.

**Repair.** Eight nodes with 27 MiB in five cabinets; ten channels of 0.3 to 1 Mbit/s; 30 s of retention; disks 51 to 77% full; a cabinet is paused for 45 s.

| | Longest stall | Replacements in the next 125 s | Fullest disk |
| --- | --- | --- | --- |
| 0.2.0 | 9.4 s, and over 3 s in every later 10 s | 19, still rising | 100% |
| 0.2.0 with 30 MiB | 1.1 s | 14 | 98% |
| Reservations | Under 0.1 s | 3 | 85% |

The cause has two parts. Placement counted replicas and not bytes, so it overfilled nodes. Such a node reported its disk as unavailable, so 20 s later
the controllers moved *all* of its replicas (its use fell from 98% to 1%) and overfilled the next nodes. The price of the fix is in the last row: channels
for which no node had space waited with two replicas until the cabinet returned.

## The share

An equal share stalls a large channel beside free space. Plain max-min fairness needs eviction, and saved data cannot be evicted. So a replica stops while
the rest still brings every smaller one up to its demand or to the same size. Demand comes from the playlist's window, which every replica has, so it needs no
meter, and a new member knows it before it has copied anything.

The simulator's `small_disks` profile failed 23 of the first 1,000 seeds, about all that drew it. Each later step came from its traces:

| Step | Failing, of the same 23 seeds (29 from the seventh row) |
| --- | --- |
| First version | 23 |
| The write-ahead log grows with the bitrate (two files of 3 s, with the frames), not only with `wal_file_mib`; and equal replicas all asked to move at once, so one moves at a time | 11 |
| Counting the log's *peak* as used made a burst look like an overflow to everybody. Count each channel's actual bytes, and the peak only as demand; and raise the others' claims with the burst | 1 |
| Slack in the reserve for channels within their max-min share | 1, another seed: max-min lets a newcomer take an established channel's peak |
| A full window keeps its demand, with "full" judged by use | 8: the log's bytes made the fast channel look full |
| "Full" judged by segments; an exhausted replica accepts all frames of earlier epochs | 2, then 4 when it also refused publishers |
| An exhausted replica takes only what a quorum needs | 2 |
| A move waits for 12 s of shortage, since the demand of a burst is unknown; established channels are limited by the physical remainder | 0 |

Of 6,000 further seeds, about 120 drew the profile, and one failed: a full window whose bitrate had just risen 48 times still counted as full, and took the
reserve. The segment in progress now shows that rise. A run of 60,000 seeds before that fix had nine failures in this profile. Three remained, from
a full quorum that was taken for a degraded link, a new member's first 250 ms without a share, backfill that was not charged between
two assignments, and two overlapping moves of one channel. These were fixed together, so their separate gains are not known.

## What a replica without space does

Refusing frames is not enough: the other two replicas commit them, and the renditions' output keeps arriving. One design followed the rendition logs, but
held each new segment in memory, and dropped it once two peers listed it. It was built and removed: the log records alone overran the reserve.
Now the replica refuses output beyond the frames that it accepted, unless a member is absent. Every committed frame was accepted by two replicas,
which have budgeted its output.

The traces also showed a way to leave acknowledged frames unlisted that 0.2.0 has too. The one replica with space runs ahead with uncommitted frames.
The next writer adopts that tail, the others cannot copy it, and not even the end of the session commits. Letting them copy it turns each
reconnection into a way around the share. That replica now grants no lease while a quorum of full peers is behind it, which is always safe.

## Reservations

A node cannot refuse to join: in the joint phase, with the old member down, that stalls the channel. The controller reserves the bytes in the channel's record
instead, until the backfill ends. The node's offer counts them too once it has the replica, which only delays further repairs. A size in every
channel's record would be exact, but would write to etcd whenever a broadcast starts or ends.

Space for the long run is only a preference for a lost replica. As a condition, it would leave a fleet that is too small for its steady state with two copies while it still has space.

## A reservation ended before the offer showed it

In `--low-latency` seed 4439 at 4740895, a controller gave a replica of 692 kB to a node that offered 741 kB, of which another repair had just taken 688. That repair's reservation had ended through etcd
70 ms earlier, while the node's smaller offer was still waiting for the next summary. The replica could not backfill, and moved again.

A controller now keeps an ended reservation until it has a later report of the node. With that change, the seed passes at 4740895. Keeping the reservation in the record for 3 s more would cost one more write per repair.

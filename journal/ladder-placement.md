# One node and one decoder for an H.264 ladder

In release 0.2.0 each rendition decoded the input and scaled from full size. The goal: all processes of the cluster use no more CPU for a
1080p30 channel than one ffmpeg process with the same ladder and preset, within 0.5 dB. **The CPU goal is missed by 5 to 19%.**

A ladder's primaries now share a node (91458a7), a decoder and a scaling cascade (40e8656), and one copy of each frame (e87e46b).
The other placements are in aa96abd, and 0f555c3 removed them. The figures of each change alone, and of the cascade's scalers, were lost. Those below were taken
afterwards, before frame batching, on one 8-core AMD EPYC VM whose speed drifted by 30%. The input is a generated clip.

## Cost

`tools/video/measure_video.py encoding`: six nodes, with etcd and controllers, and one channel. Both ffmpeg processes run at the same time as the cluster.
The three versions alternate. Figures are cores.

| | Workers | Nodes | etcd, controllers | Sum | ffmpeg | Ratio | ffmpeg, one thread |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Together | 0.99, 1.10, 1.27 | 0.25, 0.29, 0.44 | 0.22, 0.26, 0.38 | 1.46, 1.65, 2.09 | 1.39, 1.55, 1.76 | **1.05, 1.06, 1.19** | 1.01, 1.15, 1.29 |
| Spread | 1.73, 1.80, 1.76 | 0.36, 0.42, 0.41 | 0.28, 0.27, 0.30 | 2.37, 2.49, 2.47 | 1.65, 1.71, 1.68 | 1.44, 1.46, 1.47 | 1.22, 1.18, 1.25 |
| 0.2.0 | 1.48, 1.77, 1.87 | 0.24, 0.31, 0.45 | 0.18, 0.25, 0.33 | 1.90, 2.33, 2.65 | 1.34, 1.59, 1.72 | 1.42, 1.47, 1.54 | 0.99, 1.18, 1.29 |

Luma PSNR at 720p, 480p and 360p is 34.77, 32.31 and 30.12 dB, against 34.95, 32.45 and 30.27 for ffmpeg at 1.5% more bits. Release 0.2.0 has 34.74, 32.30 and 30.09.

The roofline is one decoder, the scalers and three encoders without thread overhead, which is ffmpeg with one thread. That cannot keep up with real time.
The workers are at 0.96 to 0.98 of it, so what binds is outside them: replication, and the control plane. Without any channel, etcd takes 0.13 to 0.15 cores and the controllers 0.03,
and this measurement charges all that to one channel. Workers and nodes alone are at 0.89, 0.90 and 0.97 of ffmpeg. Against ffmpeg with one thread, the sum is 1.43 to 1.62.

Wrong guess: that the channel's cost would halve. The workers' fell by a third, and the sum by a quarter.

## Failover delay

`measure_video.py failover --runs 10` freezes the 720p primary's cabinet at ten offsets in a 2 s GOP, on loopback. One series each, not alternated.

| | Median | Worst |
| --- | --- | --- |
| Together | 0.17 s | 0.78 s |
| Spread | 0.11 s | 0.65 s |

So the delay is not the same, as 0f555c3 says: together costs up to 0.18 s at one offset. Three standbys replay at once, here on one VM, and the slowest counts.

## Takeover balance

Computed, with the `Fleet` of `tests/control/placement_test.cc` and the variants of aa96abd; three seeds. A node's budget is 3 cores.

| | Together, separate standbys | Spread | Together, shared standbys |
| --- | --- | --- | --- |
| 2,400 nodes, 3,000 channels: decoders | 3,000 | 9,000 | 3,104-3,112 |
| Cores of the busiest node after a cabinet loss | 2.10 | 2.52 | 2.82 |
| Most takeovers by one cabinet; by one node | 4; 1-2 | 5; 1 | 6-7; 3 |
| 12 nodes, 10 channels: cores after a loss | 1.95 | 1.98-2.34 | 2.58 |

Chosen: primaries together, standbys apart. A takeover splits the ladder, and the rebalancer regroups it later.

## A four-core node

`unshare -n tools/video/measure_node_capacity.py --ladders L --viewers V` pins one node to four cores, and makes it take over at least a 720p rendition just before a segment ends.
64 HTTPS connections stand in for the viewers, at 3 Mbit/s per viewer. The rest of the cluster and the load share the other four cores.

| Ladders | Viewers | Runs that absorbed the loss | Cores before it | Worst segment delay, s |
| --- | --- | --- | --- | --- |
| 1 | 3,333 | 3 of 3 | 2.03, 1.94, 1.74 | 1.01, 1.09, 1.01 |
| 1 | 5,000 | 3 of 3 | 2.04, 2.31, 1.92 | 1.01, 1.30, 0.85 |
| 2 | 1,500 | 2 of 3 | 2.29, 2.05 | 1.22, 1.03 |
| 2 | 3,333 | 1 of 3 | 2.71 | 1.20 |
| 2 | 5,000 | 0 of 1 | | |
| 3 | 3,333 | 0 of 1 | | |

In the failed runs of the middle rows, a 720p playlist answered 503 for 5 s. In the last two rows, one of the node's processes exited before the fault, presumably a worker whose ladder was shed, and the tool aborted.
The fleet needs 1.25 ladders and 3,333 viewers per node, so a quarter of its nodes hold two ladders. **On these cores that is not reliable.**
CPU binds: at the VM's slowest, two ladders take 2.5 cores, the node with its viewers about 0.8, and a takeover 0.7 before any catch-up. Ladders are coarser units than renditions,
but spread placement needs 1.25 x 1.76 = 2.2 cores on average on every node. Its capacity was not measured.

## A starved worker is not a failed one

The node killed a worker that was silent for 3 s, and committed black pictures. Under CPU starvation that destroyed valid ones. A longer timeout only moves the limit, and
none at all lets a blocked worker hold a thread of the shared pool. The node now checks once a second while a request is unanswered. It kills a worker whose CPU clock has stopped
and which has no runnable thread, or which has used 3 s of CPU per rendition. `SharedWorkerTest.StarvedWorkerLosesNoPicture` fails with the old timeout.
No test covers the 3 s limit.

A worker that was stopped or killed without its node still gave black pictures. Neither says anything about the input, so the primary now replays from the keyframe, as after a takeover. Only a crash or an exceeded CPU limit is concealed.
Retrying those once was rejected: two attempts at a packet that spins outlast the progress timeout, so each standby would repeat them, and none would conceal it.

# Rounds that share their syncs and packets

## Problem

On [the whole fleet](full-size-sets.md) the hosts were half busy before any viewer, and collapsed at a packet rate. The goals of [the batch schedule](batch-schedule.md) were met only with a light ladder.
The aim was half the packets, wakeups and syncs with the default ladder, and 40 packets/s for an on-demand channel whose ladder is idle. **Syncs are halved, and so is everything of an idle ladder. The default ladder's packets and wakeups are not, and 40 is missed.**

## Counting

```sh
build/sim_test --gtest_also_run_disabled_tests --gtest_filter='ChannelMeasurement.*'
```

One segment of the default ladder, from a trace of the simulator. The floor keeps three replicas, the leases, and both delays.

| Per segment | Before | Now | Floor | Why |
| --- | --- | --- | --- | --- |
| Rounds of frames | 17 | 14 | 13 | A piece has at most 6 frames, since a session may end at any frame, and the last ones shrink by the encoder's load |
| Rounds of chunks | 11, and 4 last ones | 11 | 9 | A primary's heartbeats need that many anyway |
| Rounds of commit records | 4 | 1 | 1 | |
| Syncs per replica | Up to 36 | 16 | 15 | Frames, the last chunks, their commit records |
| Packets per round of frames | 10, and parity | 6 to 10 | 6 | Three appends and three notices |
| Packets per round of chunks | 6 | 3 | 3 | |
| Packets with standbys | 16, and about 25 to keep connections | 16, and about 10 | 8 | P12 |

## What each change gains

Simulated: the reference network, 20 nodes, three seeds. In about two thirds of such runs the primaries share a node with a replica, which saves packets. Each row removes one change from the build that has all.
Figures are packets / wakeups of log threads / syncs, per second. All rows have the rarer standby messages, which were not measured apart.

| Without | Default ladder | Idle ladder |
| --- | --- | --- |
| Nothing | 134 / 201 / 26 | 57 / 105 / 11 |
| Chunks that share the next frames' sync and notice, with the heartbeat's reply | 150 / 232 / 45 | 62 / 111 / 17 |
| Last chunks that leave together | 151 / 224 / 32 | The same |
| Less parity, notices as datagrams, and early frames pushed with their notice | 143 / 210 / 25 | 65 / 114 / 11 |
| Batches that are multiples of their pieces | 138 / 215 / 30 | 65 / 112 / 12 |
| One acknowledgement for two batches of frames | 138 / 204 / 25 | 60 / 107 / 11 |
| Heartbeat intervals that use more of the slack | 134 / 204 / 26 | 61 / 110 / 11 |
| The schedule of an idle ladder | The same | 99 / 146 / 24 |
| All of them | 201 / 287 / 56 | 145 / 207 / 44 |

Segment files that share their syncs took the wakeups of their threads from 56 to 32 a second, measured alone on ext4.

Real processes: 24 nodes on three cores of a shared host, loopback without loss, MTU 1,500, ext4, timer encoders, no viewers; per channel, less the idle cluster. 6be06861 and this code alternated, at load averages of 30 to 186.
Another program saturated the disk during the second pair of the default ladder.

| Channel | | Packets/s | Wakeups/s, all threads | Cores |
| --- | --- | --- | --- | --- |
| Default ladder, 24 kbit/s | Before | 146, 152, 158 | 653, 682, 655 | 0.064, 0.051, 0.057 |
| | Now | 93, 113, 95 | 371, 398, 350 | 0.052, 0.050, 0.035 |
| Idle ladder | Before | 117, 118, 119 | 435, 400, 391 | 0.066, 0.029, 0.031 |
| | Now | 48, 52, 52 | 153, 147, 158 | 0.026, 0.014, 0.019 |
| 6 Mbit/s, two runs | Before | 3,897, 3,894 | 734, 707 | 0.088, 0.075 |
| | Now | 3,652, 3,848 | 495, 479 | 0.078, 0.083 |

## What it costs

| ms | Before | Now |
| --- | --- | --- |
| Simulated segment delay with the viewer's link: median; p99; p99.9 | 177; 200; 234 | **186; 204**; 223 |
| Simulated failover over 300 phases, p90; p99: a primary | 821; 892 | **829; 903** |
| An ingest node | 795; 890 | 795; 896 |
| `reference_network_small` with timer encoders: segment delay p99 | 193, 135, 141 | 145, 159, 150 |
| Its failover p99 | 806, 781, 817 | 778, 771, 807 |
| `failover_worst_phase` with timer encoders, one run: failover p99; segment delay p99 | 848; 79 | **868; 100** |

The median rises because the cheap renditions wait for the costliest one. A standby fetches one chunk's frames more, since replicas learn a chunk's commit later.
The commit and lease rules did not change, so the model did not: a held acknowledgement is a delayed message.

## What failed

- **Acknowledgements in the queue of lazy messages** could leave after the grant of a higher epoch. That is safe, but P11's checker forbids it, and found it in 3 of 300 seeds. Each log now holds one, and sends it before its fence changes.
- **A chunk's lag counted from its sending** made a 500 ms outage move a lease. It counts from when its acknowledgement is due, or from its sending once later frames have committed without it.
- **A schedule computed from the segment's end** had 10 chunks, but two of them outlasted the heartbeat interval, which cost the same packets.
- **No parity for any small chunk** raised the worst failover to 1,106 ms: a survivor first had to copy a lost chunk. Parity stays where one failure can take both the writer and a replica.
- **Holding acknowledgements only while all replicas answer** doubled the syncs after a cabinet loss. 4 of 61 `--cpu-quota` seeds failed, two of them there. Now 2 of 100 fail, both at P15 with 125% of the steady demand; 6be06861 failed none of 61, with a quota that its higher demand makes larger.
- **Fewer inputs made statuses late,** since a replica's periodic work runs with its inputs. A replica that is not steady now wakes for its status.
- **Wrong guess:** that `--degraded-link` had become worse. Both versions fail 5 of its first 1,200 seeds.

## What stands in the way

- **Rounds of frames** are now over half of the packets. Fewer need encoders that read uncommitted frames, so that only a chunk's last piece is committed. I estimate 85 packets/s, but an ingest failover would then restart H.264 encoders from their keyframe.
- **Two replicas per round** would save about a twentieth, since the third one's notice also carries its other replies.
- **An idle ladder's heartbeat replies** travel alone, 9 per segment: if they waited 500 ms for a notice, a lost heartbeat would make the lease overdue.
- **Each frame wakes the ingest node,** 30 of an idle channel's 90 wakeups of log threads. Reading only at keepalives needs `SO_RCVLOWAT`, which would delay `END`.
- **Encoders** wake 62 times a second, and their results wake the log thread 21 times. Joining a ladder's results needs a timeout for a hung encoder, and was not built.
- **CPU time follows messages more than wakeups.** The log thread's profile is flat: kernel 33%, libc 14%, protobuf 5%. At 6 Mbit/s no gain in cores was measurable.
- **A sync wakes its thread four times** on ext4, probably because each append changes the file's size. Preallocated files were not tried.

## A regression on the reference network

`reference_network` cut to 62 s, with two losses and its second surge shortened to 20 s, on a quiet 32-core VM. The runs alternated, and each side used its own `vmesh-bench`.

| | aeb2cc9 | 18e689d9 |
| --- | --- | --- |
| Segment delay p99, ms | 161, 155, 145 | 185, 206, 184 |
| Failover delay p99, ms | 821, 760, 794 | 761, 1,075, 789 |
| Encode stage p99, ms | 69, 65, 62 | 99, 101, 95 |
| Commit stage: median; p99, ms | 21; 25 | 31; 42 |
| CPU seconds of the machine | 484, 491, 476 | 389, 399, 390 |

**The segment delay is over the allowed 10%.** An earlier commit had 160 to 184 ms in longer runs. The stages that grew are the log's, so the likely causes are in this entry: last chunks that wait for each other, and appends without parity. They were not measured apart, and the failover of 1,075 ms was not examined. [The tail of a segment](segment-tail.md) has the causes and the fixes.

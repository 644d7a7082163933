# One batch schedule for frames, encoders and chunks

## Problem and floor

In release 0.4.0 an unwatched channel at 48 kbit/s woke its threads 1,500 times a second. Frames had 17 batches per segment, each rendition 12 chunks at other
frames, and every frame woke four encoders and then the protocol thread four times. Nodes with a primary or a session also ticked every 50 ms.

One *round* takes a batch from the ingest node to its committed chunks. Counted from the code, with the ladder on one node:

| Per round | Wakeups |
| --- | --- |
| Three replicas, for the frames and for the chunks: message, write-ahead log, sync result | 18 |
| The ingest node's replies; the primary's frames, notices and replies | 5 to 10 |
| Four encoders and their results | 8 to 11 |

An `ACK` is due within 1 s and a segment's last frame travels alone, so a segment needs at least five rounds: about 90 wakeups a second. Frames and keepalives add 40 at the ingest node.
The floor of this design is thus 130 a second, before leases, commit records, checkpoints and segment files. It measures 210.

## How long a batch may be

In frame intervals, with an encoder load ρ: a batch of n of a segment's last m frames is appended at n − 1 + ρn. If the primary fails just then, its successor needs ρm for the replay and the rest.
That must end no later than after a failure at the last frame, so n ≤ (m(1 − ρ) + 2ρ) / (1 + ρ). ρ is the configured cost plus 0.1, at most 2/3.

| Ladder at 30 frames/s | Batches |
| --- | --- |
| 1 ms per frame | 15, 15, 15, 11, 3, 1 |
| 16 ms per frame, the default | 15, 12, 9, 7, 5, 3, 3, 2, 1, 1, 1, 1 |

The offsets depend only on the configuration and the frame rate. The ingest node, every primary and every replica compute them, so no record format changed.
Not built: a mark in each frame record, which a batch that leaves on a timeout would lack; and chunks that end wherever the encoder runs dry, which differ between nodes.

## What each change gains

48 nodes on three shared cores, six channels at 48 kbit/s and 30 frames/s, timer encoders, tmpfs, MTU 1,500. Per channel, less the idle cluster; one run each, at load averages of 66 to 114.
Each row includes those above it. CPU time varies by a third with the host's load, and the counts by a tenth.

| Change | Cores | Packets/s | Wakeups/s: protocol | Encoders | Write-ahead log |
| --- | --- | --- | --- | --- | --- |
| Release 0.4.0 | 0.143 | 655 | 1,043 | 225 | 149 |
| The schedule, and one encoder result per batch | 0.101 | 572 | 692 | 19 | 67 |
| The ladder on one node, with its chunks sent together | 0.072 | 271 | 370 | 20 | 35 |
| [Renewals with appends](lease-intervals.md), timers instead of ticks, lazy acknowledgements | 0.036 | 115 | 153 | 22 | 38 |

The last row's three changes were not timed apart. The first three new rows ran the source rendition on the protocol thread, which saved 7 encoder wakeups.

Then release 0.4.0 and this code alternately, three times each, at load averages of 71 to 204:

| Channel | Cores, 0.4.0 | Now | Goal | Packets/s, 0.4.0 | Now | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| 48 kbit/s, 30 frames/s | 0.100, 0.109, 0.119 | 0.020, 0.023, 0.026 | 0.05 | 683-750 | 94-100 | 200 |
| 2 frames/s | 0.078, 0.085, 0.090 | 0.013, 0.021, 0.018 | 0.03 | 531-560 | 97-99 | 150 |
| 6 Mbit/s with the default costs, outside encoders | 0.157, 0.186, 0.195 | 0.049, **0.065, 0.075** | 0.06 | 6,900-7,509 | 3,750-3,887 | |

The last row precedes the shorter frame batches of the next section. With them, one run gave **0.072** cores, and 620 wakeups a second instead of 500.

## What failed

- **The source rendition on the protocol thread corrupted segments.** Small batches ran inside the call, and large ones on the pool. asio keeps a handler's own posts in a private queue until
  the handler returns, so a later result from the pool overtook an earlier one, and the primary paired outputs with the wrong checkpoints. The simulator has no threads, and passed. `reference_network_small` found two
  malformed segments after an ingest failover, whose backlog has both sizes. It was removed before it was merged: 7 wakeups a second are not worth a second order of results.
- **A session's last segment was late.** The steady p99 on the reference network was 232 and 256 ms, against 191 and 194 for 0.4.0, in runs of 44 s. Whole segments were no slower. But `END` can follow 15 withheld
  frames, which take 240 ms to encode. Frames now replicate in pieces whose encoding takes at most 125 ms, and that last at least 200 ms; chunks keep the schedule. Two runs then gave 170 and 165 ms, at a lower load of the host.
- **Results only at a batch's end starved the progress check.** Under a CPU quota a batch took seconds. An encoder now also answers after 300 ms of elapsed time; my first version counted only run time.
  One that is behind answers after 100 ms, or the governor sees its lag 300 ms too high. Short batches did the same, but cost more under overload: 4 of 40 quota seeds failed, then 0 of 24.
- **A cheaper steady state made quota seeds fail,** 8 of 30, since their margin is a share of it. Longer batches and chunks while messages wait for the CPU took that from 4 of 24 to 1 of 24.
- **A chunk that waits for its batch counted as no progress,** and used up to 500 ms of the timeout. Replicas now compute the schedule too.

## Delays

One run each, before the shorter frame batches, on shared cores at load averages above 80. None had a violation.

| Scenario | Failover p99 / maximum, ms |
| --- | --- |
| `reference_network`, cut to 8 losses, a tenth of its surges and timer encoders | 783 / 860 |
| `reference_network_small` with timer encoders | 807 / 807 |
| `failover_worst_phase` | 802 / 802; release 0.4.0 was not run beside it, and had 740 to 764 on a quiet machine |

## What stands in the way

- **6 Mbit/s.** The protocol thread's profile is flat: kernel 33%, of it 12% context switches; `memmove` 5.6%; `malloc` and `free` 9%; the cipher 3%. Removing every copy would gain about 0.005 cores, so none was removed. Rounds bind.
- **Storage.** The write-ahead log's thread takes 0.002 cores at 48 kbit/s on tmpfs, and wakes a quarter as often as before. Its system calls per sync, and those per segment file, are unchanged. No real disk was measured.
- **Not built:** syncing an unawaited chunk with the next frames. A takeover adopts the tail, not the commit, so it would halve the syncs without more replay, but the writer's probes and lag need a deadline for it.
  Reading a publisher's socket only at keepalives would save 20 wakeups a second.
- **The last chunks** of a ladder leave apart, each with its own commit record, because none may wait.
- **A tenth of 1,000 processes and 500 channels** (90 nodes, 47 channels at 2 frames/s that start together, a cabinet loss) saturated its three cores, which other work shared, and **failed**: 7 P9 and 43 P14, and a failover p99 of 1,243 ms.
  Between the start and the loss, the delay's p99 was 125 ms. The log threads took 0.80 cores, the delivery threads 1.05 for the probes, and handshakes 0.16. No cabinet got more than 17% of the takeovers, and no bystander moved.
- **The whole of it failed too,** at fae409b on 32 quiet cores, in three runs of three: `thousand_nodes` with one group of 500 channels. The CPU was saturated from the start, and most segments never reached a probe.
  That preceded [the relay's backoff](relay-backoff.md), and it was not run again.

# The tail of a segment

## Problem

After [shared rounds](shared-rounds.md#a-regression-on-the-reference-network), the segment delay's p99 on the reference network was 184 to 206 ms, against 145 to 161 for release 0.4.0. One failover took 1,075 ms.

**Wrong guess: appends without parity.** In the simulator at 6 Mbit/s, only 1 of about 500 whole segments waited for a repair before its last chunk.
The encode stage's p99 was also too alike in three runs for a random cause: 95 to 101 ms.

**The cause is the last segment of each session.** The steady sample has about 330 segments, so its p99 is the fourth worst. Three of the four sessions end after 5 or 6 batched frames, which take the top rendition up to 96 ms.
The fourth worst is then the second rendition of such a segment. A later run's history confirmed that nearly all of the worst segments are last ones.
Release 0.4.0 has such batches too. It probably sent single frames by then, as it did for 60 s after any late segment; that was not checked.

**A heartbeat overtook its chunks.** A simulated failover took 1,055 ms. The heartbeat that left with a ladder's chunks stated an interval that presumed their arrival, and the cabinet failed while 700 KB per replica were being paced.
The successor waited 157 ms longer, and replayed 30 frames instead of 15. With the fix that seed took 902 ms. The real run's history is lost, so this is only the likely cause of its 1,075 ms.

## What each change gains

```sh
build/sim_test --gtest_also_run_disabled_tests --gtest_filter='ReferenceMeasurement.*'
```

Simulated, in ms from the append of the last record. Each row removes one change from the build that has all; an empty cell was not measured.
The simulator has no CPU contention, and charges a frame's cost for `END`, which adds 16 ms to the second column.

| Without | Session's end to its last chunk: median; maximum of 48 | To the first relay: median; p99 | Failover: median; worst three of 100 | Packets/s; syncs/s, tiny frames | At 6 Mbit/s |
| --- | --- | --- | --- | --- | --- |
| Nothing | 94; 114 | 96; 126 | 704; 925, 936, 959 | 130; 32 | 4,056; 51 |
| Pieces of 3 frames: 6 | 134; 183 | | | 130; 32 | 3,973; 40 |
| The same: 4 | 101; 140 | | | 130; 32 | 4,035; 45 |
| Last chunks that never wait | | 107; 137 | | 114; 25 | 4,044; 46 |
| Parity for 99.98% of blocks: 99.8% | | | | 130; 32 | 4,000; 51 |
| No slack for a large record in transit | | | 750; 939, 958, 997 | | |
| All of them | 136; 193 | 107; 134 | 759; 963, 978, 982 | 113; 25 | 3,982; 36 |

The parity's gain is too rare for these samples. On one link at 1% loss, the frames' p99.9 fell from 57 to 25 ms, and the overhead rose from 22% to 27%.

Real processes, as in shared rounds, before the heartbeat's fix:

| ms | 0.4.0 | da04bb6c |
| --- | --- | --- |
| Segment delay p99 | 167, 160, 165 | 155, **187**, 160 |
| Failover delay p99 | 787, 728, 772 | 796, **910**, 803 |

The machine used 17% less CPU time than with 0.4.0, where it had saved 19%.

## Choices

- **Pieces shrink only at high bitrates.** With tiny frames, nine more rounds per segment would add about 35 packets/s (computed). At 6 Mbit/s they add 2% of the packets, but over a quarter of the syncs.
- **Last chunks never wait, at any bitrate.** That returns 16 packets/s and 7 syncs/s of the gain of shared rounds, for 11 ms. A wait for one-packet chunks alone would keep that gain for tiny channels, which nobody broadcasts.
- **A batch that waited for late frames is acknowledged at once.** A publisher that paused two frames into a batch got its `ACK` after 1.002 s: 550 ms in the batch, and 450 ms of a held reply.

## What stands in the way

- **A session's last segment is still the slowest.** Its pieces have no parity, since nothing announces the end, so a repair can add a round trip to three frames of encoding. Its last chunk also holds up to 15 frames.
- **The goal of 0.06 cores at 6 Mbit/s** is further away with more rounds. It was 0.08, and was not measured again.

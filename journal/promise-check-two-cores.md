# Promise check after the split into two cores

A reviewer who wrote none of the code ran the real programs against the promises. The changes under test were the two cores and ports, the peer packet format,
per-channel subscriptions, stated lease intervals, common batches, the etcd watch and zones.

No run had a wrong byte, a second version, a lost acknowledged frame, a playlist that went backwards, or a crash. There are four new findings, none of them about safety.

Everything ran on three cores of a heavily loaded host, with 0% to 5% idle time at the worst, and with an emulated 30 ms round trip and 1% loss where stated. Release 0.4.0 was the control.
The builds were c91cc3d (split, packet format), a36b7c1 (subscriptions, leases) and b735a73 (etcd watch, zones, batches). **No later commit was run.**

## Findings

| | What happens | 0.4.0 | State |
| --- | --- | --- | --- |
| F1 | With only UDP 7200 blocked, a node answered viewers with 503, but `/readyz` was 200, and no process logged a warning | Has one port | Partly fixed by 1e335fd: `/readyz` is 503, and the node logs `delivery_port_silent`. It is still the backup and steering server of 10 of 48 joins at other nodes |
| F2 | On three nodes that are just full, placement gave one node three channels (1.17 of 0.9 cores). Their lowest renditions fell behind, while another channel's 720p stayed live. `delivery/join-offers-empty-variant.py` then exits with 2 | Passes (1 run) | 3 of 3 runs on c91cc3d, and 1 of 2 on b735a73. Fixed by 64e8e10, which this check did not run |
| F3 | `cluster up --zones 1,1,2,2,3,3` put two etcd members in zone 1. After its loss, streams continued, but nothing was repaired in 129 s (P19, P30) | Has no zones | Fixed by 52f5f05, which this check did not run. A lost member's replacement still ignores zones |
| F4 | After 55 s without a quorum, on saturated cores, the catch-up of the publishers' backlogs fails requests and lists segments late (P3, P7, P15) | See below | [Two causes of full queues are fixed](shared-congestion.md#catch-up-after-a-long-outage) |
| Old | `storage/retained-segments-cost-cpu.py` fails: 0.4% of a core, then 6.7% with 18,000 segments | Fails too: 1.8%, then 7.4% | Open |

F4's command is `generate_history.py BUILD OUT --seed 9106 --duration 70 --mode single --rtt 30 --loss 1 --nodes 1 --channels 6 --max-gap 3 --faults merge --long-fault 60`.

| Build | Failed requests | Other symptoms |
| --- | --- | --- |
| b735a73, beside other clusters | 28 | Two replicas each had 32 MiB queued for one peer (`peer_queue_full`), although a frame averages 0.4 to 3 KB |
| b735a73, beside the next row | 283 | Two nodes estimated their uplinks at 7 to 20 Mbit/s, and shed until 17 s after the return. 16 segments were listed late, by up to 15 s |
| 0.4.0 | 5 | |
| a36b7c1, alone | 0 | |
| b735a73, alone | 0 | |

The cause is unknown. The full queues suggest that something is sent repeatedly. It needs a shortage of CPU time, which the link emulator shared, and there is only one paired run. A first guess blamed the batches, until b735a73 also passed alone.

## Histories

`tests/bugs/history/` recorded every request at 30 ms and 1% loss, and checked P1, P3 to P8, P10 to P15, P18 to P21, P26 and P27. Half of the channels had low latency, and some viewers changed node at each request.

| Build | Seed | Cluster | Faults | Requests | Violations |
| --- | --- | --- | --- | --- | --- |
| c91cc3d | 9101 | 5 nodes; deletions | 24, overlapping | 48,467 | 0 |
| a36b7c1 | 9102 | 10 nodes in 2 regions | 33, overlapping | 37,064 | 0 |
| a36b7c1 | 9103 | 12 cabinets | 13, one at a time | 19,785 | 0 |
| b735a73 | 9104 | 5 nodes; deletions | 33, overlapping | 49,477 | 0 |
| b735a73 | 9105 | 10 nodes in 1 region | 15, one at a time | 30,778 | 0 |

No history contained a merge, so only the scripts below cover merges.

## Directed cases

The results are those of b735a73. The first three had 30 ms and 1% loss.

| Case | Result |
| --- | --- |
| 40 outages of 496 ms, at successive phases; 2, 10, 30 and 60 frames/s, and low latency | No lease moved, as in 0.4.0. The slowest acknowledgement took 0.98 s (0.4.0: 0.73 s) |
| Each of 5 nodes stopped for 6 s, with the same channels | The worst segment delay was 0.75 s. A continued node served a segment within 0.16 s |
| 30 pauses of publishers, of 2 to 5.4 s | No lease moved. The last frame was acknowledged within 0.63 s |
| etcd restarted, stopped, without a leader, and compacted behind stopped or partitioned controllers: 9 cases | Every controller and node had the right channels within 6.3 s |
| 0.4.0's cluster directory, stopped during two broadcasts | Both sessions resumed, and 12 old segments were identical at all 5 nodes |
| Loss of one of three zones, with an etcd member in each | Repair took 27 s. The zone with two replicas committed nothing alone. The copies spread again in 13 s |

Batches have a visible cost: at 30 frames/s, the oldest frame of a batch waits about 0.5 s for its acknowledgement, against 0.04 to 0.08 s in 0.4.0. That is half of P13's limit.

A first run of the outage case collapsed while five other clusters shared its cores. It had no control, and passed alone, so it is not counted.

## Scripts of earlier bugs

110 of the scripts that CI omits ran, 144 times in all: 49 on c91cc3d, 57 on a36b7c1 and 38 on b735a73. Besides F2 and the old failure, two failed on a36b7c1 while a full build started:
`storage/restart-resets-retention.py` (a gap of 16 s) and `storage/staggered-restart-renames-renditions.py` (its setup). Both passed on b735a73, the latter in one trial. Neither had a control.

## Not tried

P16, P17, P22, P24, P25 and P28 at scale; P29 and P31 to P34; revocation and SIGHUP; `finalize-upgrade`; H.264 beyond the scripts; the scripts in `ingest/`, `video/`, `network/`, `leads/` and `review/`.

## Changes to existing tests

Reviewed from aeb2cc9 to 6604f39. No existing scenario changed, nor did `docs/guarantees.md`.

| Verdict | Change |
| --- | --- |
| Weaker | CI no longer runs `open_bugs.txt`, so it misses a script whose setup breaks |
| Weaker | `ConcurrentCreationTest` allows 1.82 cores on a node instead of 1.57, because a ladder stays together |
| Weaker | `test_ffmpeg_plays_the_join_url` waits for the second segment. An H.264 join after the first now gets 503, which ffmpeg does not retry |
| Weaker | The fleet simulator checks P15 only below 70% of the uplinks, as promised, but its default load is 80%. The default run thus allows any refusal |
| Weaker | The checker allows 410 for any playlist once its last segment has expired, not only for a former name. Runs under 600 s with the default retention are unaffected |
| Weaker | `vmesh-bench` ignores the lateness of viewers' timers after `duration_s`; `expect_sound` allows 512 missing samples; metrics may have the labels `kind` and `thread` |
| Weaker | `SpreadsARaidWithoutRefusal`, which is new since 0.4.0, had its bound raised after it landed. The bound is now derived from the design |
| As strict | A gap whose requests all failed counts as P3 instead of P4, and is still a violation. `probes.enabled` is on by default |
| As strict | Packet counts, batch sizes and chunk sizes have new expected values. `ReadBarrierTest`, `ReplicaTicksWhenLeaseExpires`, `HandlesReadableSocketsBeforeLateTick`, `EncoderUpgradeTest`, `ConflictWithCommittedRecordStopsTheReplicaDurably` and `ControllersRestoreDeletionsThatEveryRunningNodeMissed` keep their claims under the new mechanisms |
| As strict | `ChunkPushTest` commits in a segment's tail, and lost the case of a peer without chunks together with that mechanism. The etcd client, store mirror, dashboard, proxy and fuzz tests follow new interfaces |
| Stricter | Upgrades also open 0.4.0's data. The link test varies MTU and urgency. The key update sends 200 messages instead of 30. A confirmed deletion is checked after a restart |
| Stricter | The simulator pauses single cores, stalls watches, and draws zones, regions and 30 frames/s. Failover delay includes lost relays, and P28 is checked |

The simulator draws differently now, so a fixed seed may no longer reach the state for which it was chosen. This was not checked.

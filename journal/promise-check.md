# Independent promise check of 0.3.0

A reviewer who wrote none of the code recorded clients' histories during faults, with a separate client and checker that are not in the repository.
There were two runs of 400 s: run 1 at 65be14e, and run 2 on the final build, which was packaged at the time of 04ce01b.

No response had a wrong byte or a second version. Parts miss P3 after a merge. P23 was verified for only one of the merged channels in each run.

## Setup

Five 4-core VMs, one per cabinet: MTU 1,500, 30 ms round trip, 10 ms jitter, 1% loss. A sixth ran the clients, on a clean link.
Eight divergent channels (three low-latency, one at 6 Mbit/s, the others at 1 Mbit/s) resent new content after each `READY`.
ffmpeg published two H.264 channels over RTMP, one with a backup. Each rendition had a viewer at every node, and one that changed node at each request and guessed URLs: 156 in all.

A power loss dropped unsynced writes, which a marker file confirmed, and erased `/dev/shm/vmesh*`. A silent one began with SIGSTOP and dropped packets.
The cabinets lost at 59, 82 and 123 s each held ingests, primaries and replicas.

| Time (s) | Fault | Longest interval between segments at a healthy node, run 1 / 2 (s) | Between acknowledgements (s) |
| --- | --- | --- | --- |
| 15-31 | A 500 ms outage of each cabinet | 2.69 / 2.70 | 0.89 / 0.89 |
| 39 | A 4 s outage of c3 | 2.98 / 2.77 | 1.33 / 1.35 |
| 59, 123 | Silent power loss of c1, c2 | 3.06 / 3.08 | 1.52 / 1.13 |
| 82, 146 | Power loss of c4, c5 | 2.66 / 2.76 | 0.85 / 0.91 |
| 103 | A 5 s pause of c5 | 2.68 / 2.75 | 0.98 / 1.09 |
| 166 | Power loss of all, for 4 to 5 s | 8.88 / 8.88, at any node | 6.14 / 5.23 |
| 208, 215 | c3 is lost permanently; c4 restarts after SIGKILL | 3.12 / 3.00 | 0.76 / 0.62 |
| 224 | Power loss of c4; 3 / 4 channels merge after 49 to 66 s | 51.4 / 52.3, for the channel that was followed | New sessions |
| 350 | c1 is lost permanently | 2.60 / 2.68 | 1.06 / 1.09 |

The table excludes the RTMP channel without a backup: its interval was 7.9 / 7.3 s around the 4 s outage of its ingest, and its sender exited at 166 s.

## Results

Counts are of run 2. Run 1 agrees, unless stated.

| Promise | Observation |
| --- | --- |
| P4-P6, P8, P20, P27 | No violation in 78,522 playlists and 69,376 bodies. 3,819 segments equal the reference codec's, and 1,150 equal their parts |
| P1, P2 | Hold within the clocks' uncertainty; one sync is inferred (below) |
| P3 | **Missed.** After the merge, the listed parts of the interrupted segment (`111.0.seg`; in run 1 also `111.1.seg`) answered 503 `rendition_shed` 130 s later. Their frames are under the new name. Every listed whole segment was served after both permanent losses, and no listed URL answered 404 or 410 |
| P7, P23 | Six of eight native channels, one of them merged, list every acknowledged frame once. The other two are **unchecked after the merge** (below). A vanished broadcaster's last GOP took 11.3 s |
| P9, P13 | Hold with one cabinet down; see the table |
| P11, P18 | 142 lease changes, each to a higher epoch. No 500 ms outage moved a transcoder |
| P14 | From 14 s after each onset, delay was below 1 s, except in one 720p rendition after the loss of all cabinets: 2.7 / 2.5 s, for two segments |
| P17 | The spread is unchecked. In run 1, three renditions moved again for `cpu_overload` about 2 s after all cabinets restarted |
| P19 | Replicas were backfilled within 78 / 89 s, and the etcd member was replaced in 64 / 68 s |
| P21 | The first of two publishers got `fenced`, then `session_closed`. Four bad inputs got errors |
| P25, P26 | Decoded frame indexes are consecutive through the 4 s outage and the backup's takeovers, with audio within 12 ms. The loss of all cabinets lost 6.5 s of frames |

## Errors of the check

- The viewer joined again after 503, but not after `EXT-X-ENDLIST`, with which a merge ends the old name of a channel without parts. It thus never requested about 7,000 acknowledged frames
  of two channels in each run. Those channels accepted and acknowledged new sessions. The VM budget ended before the corrected viewer ran.
- Run 2 had 314 segments and parts that seemed listed before their second sync, with a tolerance of 50 ms. The order of other events put c2's clock 62 to 69 ms ahead of the client's, and c5's 13 to 36 ms.
  With the lower bounds subtracted, the latest sync is 4 ms late, which is inside those intervals.
- One of them has only one `segment_synced` event. The second replica was killed as the segment was appended, and restarted before the listing.
  `sync_recovered_entries` syncs at startup without that event, so this sync is inferred from the code.
- The first checker expected `part_synced` for a segment's last part, and renamed renditions' new names in the logs. The logs have `segment_synced` and the base names.

## Unchecked

P12, P16, P22 and P24; P10 and P15 under overload; P3's 600 s, wall-clock steps and disk corruption; P11's rejection of stale output, beyond its effect on bytes; replacement of controllers;
full HLS validity; SRT; P26's geometry, colour, captions and refusals. The checker was not tested against deliberate defects.

## Second check, at dc5f1c4

A model that wrote none of the code repeated the check, with a new client and checker that are not in the repository. It shares only the reference codec.
No response had a wrong byte or a second version, no acknowledged frame was lost, and no process crashed. **Uplink overload misses P9, P10, P15 and P16.**

Everything was emulated on one machine, which also ran the CI: network namespaces, MTU 1,500, 1% loss between cabinets by nftables, and no added delay.
A power loss was SIGSTOP, dropped packets, SIGKILL and erased evidence, so **unsynced writes survived**. Each cabinet had one node.

| Scenario | Runs | Workload |
| --- | --- | --- |
| Faults | 2 of 640 s | Five cabinets, nine divergent channels (six low-latency), 162 viewers. Twelve faults of one cabinet, and three power losses of all, two of which lose a cabinet permanently |
| Uplink | 3 of 175 s | Four nodes at 40 Mbit/s by `tc`, default settings, two channels. 30 players, whose start takes 68% of all uplinks for 5 s; then 600 more |
| Encoders | 2 of 150 s | Two channels, then eight, at about 150% of the CPU: once by `cores = 0.4`, once by confining the cluster to two cores |
| Resources | 1 of 640 s | A retention of 60 s, and 450 viewers that read nothing |
| Video | 1 of 66 s | RTMP through a 4 s outage, a backup's takeover, and killed and stopped workers |

| Promise | Observation |
| --- | --- |
| P4-P6, P8, P27 | No violation in the fault runs' 318,123 playlist and 601,657 media requests. 14,674 segments equal the reference codec's, and 9,906 match their parts |
| P1, P2 | Hold, on one clock. The syncs of two parts, listed just after a restart, are inferred from `sync_recovered_entries` |
| P7, P23 | All 292,266 acknowledged frames appear once, through 24 merges. Every merged channel was followed, and listed a new session 71 to 75 s after the restart |
| P3 | All 84 listed parts of interrupted segments were served, as was every other URL at each surviving node, 3,170 per run at an age of 598 s. **The documented miss remains:** in a CPU-saturated trial at 60cc7b3, 5 of 82 such parts answered 503. One survivor and the lost replica had synced them, and they were listed under 70 ms before the power loss |
| P9, P13 | With one cabinet down, at most 3.66 s between segments and 1.99 s to an acknowledgement. **Missed** in one uplink run: the overloaded channel's lowest rendition took 4.1 and 4.5 s |
| P10 | All 42,554 joins of the uplink runs were answered within 0.8 s, and withdrawals began at the top. **Missed** in two runs: one request for the lowest playlist got 503 |
| P15 | Holds for encoders: full service after 4 and 8 s. **Missed** in two uplink runs, narrowly: nodes withdrew the source while the 30 players started. In one, a node restored it 20.4 s after the overload; the other runs took 6 s |
| P16 | No lease moved. **Missed** in the same two runs, because a withdrawal covers every channel: the other channel's source stopped for 7 to 10 s at three nodes, or at one node until after the overload |
| P24 | At least 95.8% of the peak of 226 to 235 players kept playing, and no lease moved |
| P11, P12, P18 | Epochs rose. Each of 6,015 checkpoints outside faults reached two standbys. No 500 ms outage moved a transcoder |
| P21 | The first of two publishers got `fenced`. Four bad inputs got errors |
| P22 | From the second quarter on, a node's peak memory rose by at most 3 MiB, to 60 MiB. Descriptors and disk were level |
| P25 | All 1,980 pictures appear in order, in four renditions |

The checker rejected ten doctored histories: a wrong byte in a segment and in a part, a second version, a playlist that goes backwards, an unsaved acknowledged frame, a missing merged name,
a refused part, a missing sync, a missing checkpoint and a stall.

Its errors: it first required a segment to equal its parts although the last had not been seen, took a withdrawn source for lost frames, and ended the overload before the players' last requests.
It flagged 4.4 s between a merged channel's last segment and its new session as P9, although the broadcaster had no session for 2.4 s of that.

Unchecked: lost unsynced writes, disk corruption and clock steps; P14, P17 and P19; overload of the viewer threads, and HTTPS; slow peers; that standbys do not encode; SRT; P26 beyond the order of pictures.

## Third check, at cccc054 and 45297c7

A model that wrote none of the code repeated the check, with a new client and checker that are not in the repository. It shares only the reference codec.
No response had a wrong byte or a second version, and no playlist went backwards. At 45297c7, about 40,000 segments equal the reference codec's, and about 730,000 acknowledged frames each appear once.
**Jitter on all links misses P3's 4 s, P9, P14 and P15. Uplink overload still misses P9, P10 and P24.**

Everything was emulated on one machine: a network namespace, MTU 1,500, and a TUN emulator with 1% loss and a round trip of 30 to 40 ms between cabinets and to RTMP and SRT senders.
Native broadcasters had that delay without loss. etcd's peers had a clean link, as did viewers outside the uplink runs; half of those used HTTPS. Unsynced writes survived a power loss. libfaketime stepped the clocks.

The runs of 45297c7 shared their cores with the CI and a simulator, at load averages of up to 97. The emulator was then up to 40 to 215 ms late, and **six of nine fault runs missed liveness promises**:
faults, repair, corruption, clocks, video and spread. Faults, corruption and spread were repeated once with the emulator at real-time priority, and then kept them, with the reservation on P17 below. The others were not repeated.

| Defect at cccc054 | Observation | At 45297c7 |
| --- | --- | --- |
| A broadcaster resumes at a node whose clock is 12 to 14 s behind (P9, P13, P14) | 5.9 s between segments, and then a lasting delay of 2 to 4 s | Fixed: 2.15 s, and 0.28 s |
| After an SRT outage, AAC is refused as MP3 (P25, P26) | 1 of 41 outages; offline, 334 of 1,992 gaps | Fixed: 0 of 42, and 0 of 1,992 |
| With a round trip, full uplinks admit too many viewers (P24) | Players fell to 74, 88 and 75% of their peak, in two runs for 30 s or more | Partly fixed; see below |
| Jitter counts as a full uplink | With no rate limit, the emulator paused repeatedly for 20 s. Pauses of 10 to 25 ms gave 8.8 s between segments. With 10 to 60 ms every node withdrew renditions, some until over 25 s afterwards | **Open**, and alike: 10.6 s, and the same withdrawals |
| A primary's clock steps forward by an hour | Its rewind playlists lose their history at every node. The URLs still work | **Open**, documented |

| Promise | Observation at 45297c7 |
| --- | --- |
| P1, P4-P6, P8, P11, P27 | No violation. P1 was audited for whole segments, outside the uplink runs. The starved spread run left transcoded segments unfetched |
| P7, P23 | Channels resumed 5 to 8 s after a power loss of all cabinets, and seven merged ones after 76 to 79 s. The starved spread run ended before its frames were fetched; a restart from its disks served all 97,979 |
| P3 | No listed URL answered 404 or 410. After clock steps from -1 to +60 days and restarts, three nodes served all 4,773 URLs at 590 s |
| P6 with corruption | Bit flips in one node's segment files, extents, log and directory, and truncated files, changed no response. Every segment had three copies again 122 s after the last. At cccc054, two nodes' segment files were also damaged together |
| P9, P13, P14, P18 | In the three repeated runs, with one cabinet down: at most 2.72 s between segments, 1.2 s to an acknowledgement, and 0.89 s of delay. No 480 ms outage moved a transcoder. At cccc054, 48 fetches in three runs had 1.0 to 1.5 s of delay, over 10 s after a fault's onset or without one |
| P12 | Each checkpoint outside faults reached two standbys in those runs. The encoder threads of nodes without a primary used under 1 ms of CPU in each run, over 410 s in all |
| P17 | Four losses, with 108 transcoders in timer mode at 50% load, caused no second move. The bound holds **only if source renditions count**, and is then reached three times. Without them, a cabinet that had returned idle took 13 of 24, against a bound of 9 |
| P19 | Three cabinets of six were lost 120 s apart, with all original replicas of one channel. Copies took at most 40 s, standbys 9 s and etcd members 62 s. Controllers are not replaced; the others take over |
| P25 | RTMP lost no frame in 21 outages of 4 s, and neither did RTMP and SRT backups. SRT sessions survived. At cccc054, an outage gave up to 10.0 s between RTMP segments |
| P26 | Anamorphic, portrait, rotated, full-range and 10-bit inputs kept their geometry, colours within 1 of 255, captions, and audio within 1 ms. HEVC, MP3 and AC-3 were refused by name, MP3 after one picture was saved |

The uplink runs had four nodes at 40 Mbit/s by `tc` with a 100 ms queue, default settings and two channels: 30 players, and then 600 more on one channel for 80 s. No lease moved.

| At 45297c7 | No delay, 3 runs | 30 ms round trip, 3 runs | The same at real-time priority, 2 runs |
| --- | --- | --- | --- |
| P9: longest interval of the lowest rendition (s) | 3.4, 3.9, 3.5 | **5.1, 6.0, 5.2** | **5.4**, 3.6 |
| P24: fewest players, of the peak so far (%) | 98.9, 95.9, **89.9** | 93.7, **50.8, 67.3** | **88.4**, 95.1 |
| The same, from 25 s into the surge (%) | 100, 95.9, 97.4 | 97.5, 98.8, 97.9 | 97.8, 95.9 |
| Stalls of the other channel's 15 players, summed (s) | 0, 0, 0 | **18, 31, 25** | **8, 21** |

Every join was answered within 1.6 s, but 2 to 17% of an admitted viewer's new connections got 503 for the lowest playlist, **against P10**. P15 held: nothing was withdrawn before the surge, and full service returned within 11 s.
The other channel lost its two top renditions for most of the surge. That surge exceeds the capacity, so P16 itself is unchecked.

The checker rejected 14 doctored histories, for P1, P3, P5 to P9, P11, P12, P14, P17, P19 and P27.
Its errors: libfaketime first also intercepted timers, and that run, in which a channel did not resume, was discarded; without that, the same scenario had no stall. It took the AAC decoder's overlap across a gap for misplaced audio,
a reset of a stale connection for a refused join, and the CPU time of a node without transcoders for a standby's, although it held a source's lease.

Unchecked: lost unsynced writes; real hosts; P16, P21 and P22; overload of the CPU; slow peers; P1 for parts; full HLS validity; interlaced input and multichannel audio; steps of etcd's clock.

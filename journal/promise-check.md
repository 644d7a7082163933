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

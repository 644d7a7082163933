# Independent reproduction of the findings

Someone who wrote none of the fixes repeated the findings on 0.2.0 (7225405) and on trunk, with their own clients and none of the project's tests.
A publisher recorded each acknowledgement. A viewer rotated over the nodes, and recorded each playlist's range and each URL's digest. At the end,
each acknowledged frame had to be in exactly one source segment with the reference codec's bytes, and each URL had to return the same body at each node.

Clusters had 3 to 5 nodes, one per cabinet, on loopback. Up to ten of them shared three cores of a busy machine. Each case ran once per commit. Power loss
was SIGKILL and the deletion of the evidence file, so no unsynced write was lost. Commits with * are optimized g++ builds; the others are clang `-O1` builds.

| Finding | Steps | 0.2.0 | Now | Commit |
| --- | --- | --- | --- | --- |
| A1 | Two replicas start, and the first `fdatasync` of each thread gives `ENOSPC` | `wal_corrupt` twice; `no_quorum` 100 s later | Resumes 1.8 s after the third starts; all 904 frames | 4b3f010 |
| | `read` with `EIO` or `openat` with `EMFILE` at the start; `fdatasync` with `EIO` for 4 s while live; `EIO` on all three copies of each segment for 6 s | Not run | No frame or segment lost; 503 while reads fail | 4b3f010 |
| A2 | `retention=1s` on one node; one old and one new channel | 410 at every node | Every URL is served | 4b3f010 |
| A3 | A cabinet is lost; SIGTERM to a second replica 5 or 21 s later; native and RTMP | Stalled until A4's command | Acknowledgements pause for 0.4 s; same URLs; RTMP has all 900 frames | 4b3f010, 7b6b91b* |
| | Power loss of the second replica or of the whole cluster; also with a lagging survivor | Not run | Resumes in 66 to 68 s as `source.2`, with every frame. An RTMP sender is disconnected after 10 s | 4b3f010 |
| | The third replica returns after 62 s; also with the second's disk erased | Not run | Resumes under the same names, with every frame | 4b3f010 |
| A4 | `channel recover` after A3 | 49 acknowledged frames lost | None lost, also when the third replica returns and another is lost | 4b3f010, 7b6b91b* |
| A5 | Older data on all etcd members; empty members; the runbook; `cluster restore` without a quorum and with a cabinet down | Older data: the controllers refused every change for a minute, until the test ended. No second body was seen | Only the newest key works, a deletion stays, a later channel keeps its name and numbers, and live channels continue | 4b3f010, 7b6b91b* |
| | Every disk is lost; restore and recover | No such command | Same key, new numbers. Old URLs gave 503, not 410 | 4b3f010 |
| A6 | 6 Mbit/s at 20 times real time on 120 MiB disks | Not run | Paced, and refused when its share is full. Other channels' acknowledgements pause for at most 0.2 s | 4b3f010, c6b70eb |
| | ffmpeg without `-re`, 60 s | Not run | All 1,800 frames; the next session's dates are current | 4b3f010 |
| A7 | 2,000 HTTPS viewers at up to 64 kbit/s, 24 segments of 1.5 MB, `cache_mib=16` | 821 MiB | 95 MiB | 4b3f010 |
| | 500 viewers, 24 segments of 6 MB | Not run | 183 MiB; all 20 sampled bodies are right | 7b6b91b* |
| A8 | 1,100 creations and 367 rotations with short client timeouts and paused processes | Not run | A key for each, through 2,047 retries. In a run of 150, each key worked at each node; that check did not finish for 1,100 | 4b3f010*, 7b6b91b* |
| A9 | Eight channels, 20 s of retention, five 31 MiB disks; a cabinet is down for 45 s | Every publisher gets "no disk space"; pauses of up to 2.9 s | No error; pauses of up to 0.2 s; three replacements, then none for 80 s | 7b6b91b* |
| | 36 MiB disks | No stall | No stall; five replacements | 7b6b91b |
| B10 | An SRT gateway without a publisher | 49% of a shared core | 0% | 4b3f010 |
| C1 | ffdhe8192, without `openssl.cnf` | Accepted for HTTPS | Refused at all four TLS ports | 4b3f010 |
| C2 | The SRT token and passphrase as RTMP keys; a search of the disks | Not run | Refused; neither the key nor the token is on a disk | 4b3f010 |
| C5 | 400 idle admin connections; a comma in `--dir` | No `/healthz` at a node; etcd exits | 200; the cluster starts | 4b3f010 |

The conformance check passed at 7b6b91b* without a fault, and with a partition, a kill and a pause, but with a tenth of its encoder costs. Unchanged, it
needs 2.6 cores for encoding, and all four runs on three shared cores failed: 720p segments never arrived. A9's 19.5 s stalls and repeated replacements
did not appear on 0.2.0 at this size.

## What it found

| Defect | State |
| --- | --- |
| After the runbook's etcd procedure, two former members returned and formed a second etcd. The two stores raised each other's era without end, and key rotations timed out | At 33abec2, with erased or kept data, the two returning controllers log `store_fenced` and the era rises no further. The runbook now disables former members |
| A publisher beyond its disk share was told of a degraded link and a lost quorum, and `channel show` advised `channel recover` | At c6b70eb: `overloaded` and `no_disk_space` |
| With one replica off, one lagging and one restored from an older copy, the merge shortened the old playlists, gave 404 for listed segments, and dropped 154 acknowledged frames that the third replica later brought back. No URL got a second body | Open. It is outside P23, and `guarantees.md` states it |
| A CPU spike of the host moved most leases for `degraded_link` on loopback, with pauses of up to 9.4 s. 0.2.0, on the same cores at the same time, paused for 3.9 s | Seen once at 4b3f010*. The spike was not repeated on later commits |
| A viewer that reads steadily at 32 kbit/s or less is closed by the timeout for no progress; at 48 kbit/s it is not | Open, and the same in 0.2.0. The truncation is detectable |

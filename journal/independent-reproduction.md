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
| With one replica off, one lagging and one restored from an older copy, the merge shortened the old playlists, gave 404 for listed segments, and dropped 154 acknowledged frames that the third replica later brought back. No URL got a second body | Outside P23. The 404s and blocking reloads now get 503; [the rest is inherent](tail-merge.md#what-a-second-reviewer-could-and-could-not-close) |
| A CPU spike of the host moved most leases for `degraded_link` on loopback, with pauses of up to 9.4 s. 0.2.0, on the same cores at the same time, paused for 3.9 s | Seen once at 4b3f010*. The spike was not repeated on later commits |
| A viewer that reads steadily at 32 kbit/s or less is closed by the timeout for no progress; at 48 kbit/s it is not | Open, and the same in 0.2.0. The truncation is detectable |

## Regression tests on 0.2.0

A second reviewer ran each test below against 7225405, once. Cluster tests (`test_*`) ran through `--vmesh=`, and the checker's against its `tools/`. Unit tests were copied into its tree.
The first run was misleading: most video tests failed only because 0.2.0 returns no `srt_passphrase`. So the copies use the stream key as the passphrase, and
`fault restart` for `fault power-loss`. In `tests/video/`, the driver's two newer calls were replaced, and three tests that read newer fields were left out; 13 of the other 47 pass there.

| Finding | Test | On 0.2.0 |
| --- | --- | --- |
| A1 | `WriteAheadLogTest.RecoversEntriesAndAsksForRewriteIfSyncFailsAtStartup` | No entry is recovered |
| A2 | `ReplicaTest.RetentionSettingOfOneNodeDeletesNothing`, with the setting's old name | All three copies are deleted |
| A3 | `test_channel_continues_under_its_urls_after_a_process_restart` | No progress for 60 s |
| A4 | `test_every_acknowledged_frame_survives_a_power_loss[by_channel_recover]` | Fails earlier: `recover` refuses with two cabinets. The loss itself is the 49 frames above |
| A5 | `test_rolled_back_etcd_reuses_no_url_and_revives_no_key` | With an old copy, the channel is created again, and its playlist goes from [3,9) to [0,0). With empty members, `unavailable` |
| A6 | `test_ffmpeg_without_real_time_input_is_paced_and_loses_no_frame` | The last date is 14.8 s ahead. The disk shares' unit tests have no API there; [disk-shares.md](disk-shares.md) has the black-box run |
| A7 | `ViewerServerTest.ReleasesBodyAboveBudgetAndResumesItAfterRefusal`, without its budget option | No body is released. Black box: 821 MiB above |
| A8 | `test_repeated_creation_and_rotation_return_the_same_key` | The option does not exist, which is the defect. The lost key itself was not reproduced |
| A9 | `ReplicaTest.BackfillWaitsForDiskSpace` | Repair takes the reserve. The controller's tests have no API there; black box above |
| B1 | `test_carries_the_first_supported_audio[two_aac]`, `[aac_then_ac3]` | Other sound; a refusal |
| B2 | `TimingTest` `VideoGap*`; `test_pauses_and_slideshows_keep_each_picture_at_its_time` | Every case fails; the video track disappears in the pause |
| B3 | `test_session_with_one_track_gets_a_placeholder_for_the_other` | One track, in both cases |
| B4 | `PipelineTest.InputWithoutAnyIdrPictureStartsAtARecoveryPointAndExceeds20Seconds` | `gop_too_long` |
| B5 | `SourceDeclaresTheAspectRatioOfTheSpsOrElseOfTheContainer`, `EachCaptionStaysWithItsPictureAcrossTakeovers`, `ContainerRotationIsAppliedOrPassedOn`, `FormatTest` `TopFieldFirst` | No `pasp`; no captions; 10.7 dB; fails |
| B6 | `test_refusals_name_the_cause_and_never_a_key` | `channel show` has no cause. With only the `5.1(side)` row, ffmpeg is accepted |
| B7 | `TimingTest` `OneFrameIn5Seconds`, `OneFrameIn1500Milliseconds` | Both fail |
| B8 | `test_open_gop_keeps_each_picture_through_a_failover`, last assertion | The variants never fit the input |
| B9 | `RtmpTranslatorTest`: `AcceptsType3ChunksWithoutTheExtendedTimestamp`, `SplitsAggregateMessages`, `ReadsAmf3Values`, `AcceptsEachEnhancedFormOfAvcAndAac` | All four fail |
| B10 | `test_printed_srt_url_works_and_the_gateway_then_idles`, without its first assertion | 0.68 s of CPU in 2 s, on shared cores |
| B11 | The same, whole; `test_srt_answers_from_each_address_of_a_wildcard_host` | A raw `#!`; no handshake. The silent sender's timeout was not run |
| C1 | `HttpsServerTest.AcceptsOnlyCheapKeyExchangeGroups` | Accepts all five groups without `openssl.cnf`, and P-384 with this host's |
| C2 | `test_srt_caller_without_the_passphrase_cannot_replace_the_publisher` | The stream key is the passphrase. The mask's inversion has no test, since the mask is gone |
| C3 | **None.** The fix deleted `CiphertextRedirection`, and no client could observe it | |
| C4 | `HttpsServerTest.UpdatesKeysWithinResponseAtUsageLimit`, without its limit option | No update. A test of the default would have to send 4 GiB |
| C5 | `AdminServerTest.ReplacesOldestIdleConnectionAtLimit`; `test_cluster_runs_in_a_directory_with_special_characters` | A reset; etcd exits |
| D | `test_bench_checker.py`: "P1 copy on a replica killed earlier", "P17 takeover overloads a node", "P17 bystander moves beside a refused join", `test_late_withdrawn_source_without_logs_never_passes`, `test_request_before_listing_may_get_404` | All fail, among 20 of 91 |

## The documented limits

The same reviewer searched the manual of cac8815 for limits that describe lost data, a wrong result or a leak.

| Limit | Outcome |
| --- | --- |
| A link that loses over 85% exceeded P9 in 2 of 10,000 seeds | Fixed; 10,000 `--degraded-link` seeds pass |
| 404 after a merge; dates ahead; TLS 1.2 without a key limit; SRT credentials on the native port | Fixed |
| A plain reload after a merge of a rolled-back disk; a renamed last segment | See [tail-merge.md](tail-merge.md) |
| A repeated picture in a pause; the last audio after a complete segment | See [video-inputs.md](video-inputs.md) |
| SRT authenticates no packet, and loses what exceeds its latency. Unencrypted inputs show the key | Inherent in the protocols, which the contract requires |
| A node that reaches no controller accepts a rotated key | Inherent while controllers stay off the media path |
| `channel recover` loses unsaved frames; a recent change is lost with all of etcd and all power | Each needs the loss of every copy, or of two of three disks |
| Replicas remember 64 sessions; a cached segment outlives its retention | Bounds on memory. Retention is a minimum |
| Undecodable input repeats a picture, or is black | No right picture exists, and `channel show` names the cause |
| Audio that is over 1 s late after a pause becomes silence | A listed segment cannot change, and waiting would stall the picture |

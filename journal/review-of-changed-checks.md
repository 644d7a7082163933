# Which checks became weaker after 0.4.0

A fault test may not be changed to make it pass, and a cheaper benchmark is no gain. A model that wrote none of the changes read
`git diff --diff-filter=MDR aeb2cc9 6c98f6f3 -- tools/bench scenarios tests spec`, and the commits behind each looser assertion. `spec/` had no such change.

Both versions of `vmesh-bench` also expanded the 48 scenarios of 0.4.0, the newer one at 25f45fbb. Their broadcasts, audiences, client faults, fault times, process counts and limits were equal.
The restored tests ran at 25f45fbb only.

| Files | Verdict | Change, and its reason |
| --- | --- | --- |
| Bench: `runner`, `report`, `measures`, `timeline`, `plan`, `schedule`, `audit_checks` and the other modules | Stricter | Failover delays include lost relays, and P28 and P29 are checked. Every new excuse (`overload`, `on_demand`, `on_refusal`, `probes`) needs a new key. P12 also accepts the segment's actual writer as its primary |
| Bench: `safety_checks` | Weaker, with a reason | A playlist may answer 410 once its last segment has expired, as P3's retention allows. A gap whose requests all failed counts as P3 instead of P4, and still fails the run |
| `liveness_checks`, `cpu_quota_*.json`, `known_https_join_timeouts.py` | Weaker, with a reason | A close before the TLS handshake counts as a refusal, which is P10's stated limit. It must take under 2 s, and needs overload (P15). The script stays an open bug |
| Load generator | As strict | Clients follow a rendition's redirect, and P8 holds across it. Viewers' timers after `duration_s` no longer invalidate a run; no measure uses them |
| `full_size.json` | Stricter | One change. Full load still lasts 165 s, and the ending follows it. The later losses now avoid the first one's cabinet, which had no primaries left. Its probes have been thinned to 10 s from the start |
| Simulator: `scenario.cc`, `workload.cc` | **Weaker; restored** | In 14% of the default seeds, the only channel was a raided on-demand one. It has no probe of a transcoded rendition, so nothing checked P9 for one. Such a seed now has a second channel, or a threshold of 1 if the count is fixed |
| Simulator: `process`, `node_host`, `network`, `fault_injector`, `auditor`, `history`, `simulation` | Stricter | Two threads that pause separately, faults of watches, and P28 to P33. A zoned `permanent_loss` has one loss, since P30 covers one zone. Segment 0 may start from the state of its own name, which an on-demand start needs |
| Simulator: `player.cc` | Easier workload, with a reason | It now uses its backup and token, and its timeout counts from the last byte, all as the load generator's viewer does. It also pays for connections. The same commit enabled seed 9's recovery check, so that pass is not the product's gain alone |
| Fleet simulator | Weaker, with a reason | Uplinks have 10 Gbit/s instead of 100, and every viewer joins. P15 allows refusals from 70%, so a default run of under 20 cabinets, at 80%, checks neither refusals nor the viewer count. A phase's timeout is 240 s instead of 60, which no promise limits |
| Pinned seeds: `merge_seed_test.cc`, `known_simulator_seeds.py`, `capacity/` | **Weaker; open** | New draws gave every seed another run, so a pinned seed no longer repeats its bug. At 25f45fbb, one of five seeds of `slow_link_delays_failover` failed, and none of the three of `cpu_quota_*` |
| `degradation_test.cc` | **Weaker; restored** | Leases now follow the takeover slack, and three faults had moved to a segment's end. They run at five phases: with the old limits at the end, and up to 1 s more before it. The slowest takeover took 1.9 s, where the test of 0.4.0 allowed 1 s |
| `session_test.cc` | **Weaker; restored** | The delayed frame ran only with `low_latency`. A default channel ends its session in time too, but without that unacknowledged frame, which P7 allows |
| `store_order_test.cc` | **Weaker; restored** | The stale nodes returned 1 s later. With the old timing they get the recreated channel instead of its tombstone, so a second test checks that no old key returns |
| `overlapping-splice-splits-gop.py`, deleted | **Weaker; restored** | Its unit test only counted the source's pictures. It now compares each picture of both renditions. The script passed at 25f45fbb |
| `time_divider_test.cc` | **Weaker; restored** | The joins' share became an input, and nothing checked that overdue segments lower it. `LoadTriggersTest` does |
| Lists in `tests/bugs` | **Weaker; listed again** | `takeover_overloads_standby` had left `open_bugs.txt` for no list. It is now in `release_regressions.txt`. On three cores of a saturated machine it failed 3 of 4 runs at 25f45fbb, and 1 of 3 at 6be06861; its control passed. It has not run on a quiet machine. Open bugs and `release_regressions.txt` run before a release, and no longer in CI |
| `test_video.py`, `playlist_names_test.cc` | Weaker, with a reason | An H.264 join gets 503 `off_air` before the second segment, and ffmpeg does not retry it. The changelog lists that as a change. An unknown ladder's name gets 503, since ladders can change |
| `test_watching`, `test_upgrade`, `conftest` and the other cluster tests | As strict | The proxy keeps its prefix, and its configuration adds `relative=1`. Only the fixture of 0.4.0 has the deleted `authorities` file. Players' tests use regions so that the lost node is the one that serves them |
| `join_router_test.cc`, `join_gate_test.cc` | Weaker, with a reason | Delivery sets: a channel spreads after 30 joins instead of 4, and packs again after 44 s instead of 20. An instant burst reaches at least 3 nodes instead of 12, since retries have a budget. The limit on returning viewers went with its mechanism |
| Placement, batch, chunk and encoder tests | Weaker, with a reason | A ladder starts on one node (1.82 cores instead of 1.57), and frames travel in longer batches. `expect_sound` allows half an AAC frame less at the end. `cpu_limiter_test.cc` halves its delays with the limiter's threshold |
| The other unit tests; `tests/CMakeLists.txt` | As strict | Renamed interfaces and added cases. One test went with the peers that accept no chunks. ThreadSanitizer skips six components of single-threaded state machines |

**Not read in that review:** files added after 0.4.0, except where a later diff changed them. They include `vmesh_bench/fleet/`, the overload measures, the new audits and the other new scenarios.
The product's code was read only where a test's change needed it.

**Not settled:** a congested node sends the first bytes of a late status line early. That resets the timeout of both simulated viewers, which counts from the last byte.
A player whose timeout runs until the headers are complete would gain nothing, and this review ran no stock player against it.

**A wrong guess:** the delayed frame seemed to keep its session open for good. The experiment had delivered a delayed report to the controller, which the scripted cluster lacks.

## Second review, up to 28afedab

Another model that wrote none of the changes read every modified file of `git diff 6c98f6f3 28afedab -- tests tools/bench`, and five files' changes since aeb2cc9. It ran none of these tests.
`tools/bench` and the existing scenarios did not change in that range. No limit, timing, workload or seed was loosened without a reason, so nothing was restored.

| Files | Verdict | Change, and its reason |
| --- | --- | --- |
| `degradation_test.cc`, `session_test.cc`, `irregular_input_test.cc`, `scenario.cc` | Stricter | The restorations above. The growing queue still releases three heartbeats in every 300 ms |
| `test_cues.py` | Easier workload, with a reason | The backup and the viewer now avoid the primary's node, which the test pauses. Pausing the backup after the main encoder's death was a second fault, after which no segment could come |
| `test_channel_api.py` | Stricter | It waits until the segment is saved. Before, it could compare the body of a 404 |
| `test_operations.py` | Weaker, with a reason | Metrics may have the label `result`, which has five values, and one series per webhook, of which there are at most 16 |
| `curl_client_test.cc` | As strict | The silent server is tried only with `accepts_incomplete_body`, which is the one setting that could hide its timeout |
| `event_audit.cc` | Stricter | A stuck degradation now also counts after a restore, and at a webhook. It is renamed "P32 delay", which still fails every run but those of `zombie_primary`. That exception is not judged here |
| `shared_bottleneck.cc`, `simulation.cc`, `fault_injector.cc`, `network.cc` | Stricter | The unused means to skip a check is gone. A seventh of the `chaos` seeds start with a slow host |
| `node_host.cc` | **Checks less than P10** | The simulated kernel drops SYN packets as the product asks it to, and that profile has no check of unanswered joins. P10 calls a hang no refusal; the guarantees state this limit. The scenarios `overload_shared_*` keep `max_unanswered_join_pct` at 0 |
| `simulation_test.cc` | As strict | The search for `merge_keeps_names` starts at another seed, but wraps around over the same range |
| `open_bugs.txt` | Four more expected failures | Each is a new script with a known-issues entry. None had been a passing test |
| `failover_stages.py` | Stricter | Its samples include lost relays. It omits faults only after `overload.start_s`, a new key |
| `node_logs.py` | As strict | It parses every line instead of those that name an audited event, and adds `fan_in_peak` |
| `local_cluster.py` | As strict | Timer mode and one viewer thread depend on the nodes of this machine, which are all nodes unless the run is a fleet's. Only `subject` removes certificates |
| `local_faults.py` | As strict | `run` still gives every process to the link emulator, unless it has a `subject`. A fleet's hosts get no emulated links, so a fleet run has loss only if its operator adds it |
| `traffic_meter.cc` | Stricter | It audits the fan-in, counts segments inside notices, and charges pushed segments to the sender's egress |

**An older gap:** `tests/bugs/history/` copied only `log.jsonl`, and not a rotated `log.1.jsonl`. A run with over 64 MiB of one node's log would have lost events. It now reads both.

## Third review, up to 6cd6ddf6

Another model that wrote none of the changes read the changed checks in `git diff 28afedab 6cd6ddf6 -- tests tools run .clang-tidy CMakeLists.txt`, and the later edits of the new thumbnail and P32 checks. It ran none of them.
Every weaker check has a reason, so nothing was restored.

| Check | Verdict | Change, and its reason |
| --- | --- | --- |
| `ChunksShareTheSyncsOfFrames` | Weaker, with a reason | The limits rose from 27 to 30 syncs/s and from 135 to 145 packets/s, after the test's workload became costlier [by design](segment-tail.md#choices). Ten more syncs per segment would still fail. The comment's terms add up to 22 per segment, and the limit is 20 |
| `ladder_test.cc` | Weaker, with that reason | Last chunks need not leave together. Their exact times are asserted instead |
| `ParityTest` | As strict | Exact counts, for the new target of 99.98% of blocks |
| P20 in `tools/bench` | Weaker, with a [reason](bug-playlist-ends-without-known-merge.md) | A logged merge may end a playlist if a survivor had lost power. Any earlier power loss counts, however old, and the third replica's silence is not checked |
| P7 in `check_history.py` | Weaker, with a [reason](promise-check-findings.md) | A name that no client requested has no deadline. That also excuses a successful join that omits the rendition. B5 still requires the frames |
| P32 in `check_backend.py` | Weaker, with a reason | `operator_ended` passes only if a `channel end` overlaps the session. An altered history tests the other case |
| P17 in `check_history.py` | As strict for one cabinet, **with a bug** | The share is now per surviving cabinet, as zones require. The optional fault `jitter` targets every cabinet, so a takeover in its first 3 s raises `ZeroDivisionError` instead of being judged. Since fixed: that fault has the earlier bound |
| `StoresOnBothSidesOfPartition...` | Stricter | It expects a 503 before `accept-store`, and keeps its earlier assertions |
| Thumbnails with wrong dates | Stricter on age, weaker on delay | The test expects a later segment, because the first can be 10 s old. The product's timeouts rose from 5 to 6 s and from 3 to 4.5 s, each with a new test |
| `test_thumbnails.py` | Weaker, with a reason | It retries until a picture is recent, since a slow host saves segments late. Only unit tests bound the age of every response |
| The scripts of seeds 5106 and 5137 | Replaced | Both bugs are fixed, and any protocol change alters a seed's run. `IncompleteStoreTest` and `LeaseGrantorTest` test the causes; the latter does not observe `channel.recovered` |
| `DefectTest` | As strict on promises | The same seeds and defects, and one more defect. No sanitizer watches these runs, which saves CI time. `./run test` includes the release build that runs them |
| `.clang-tidy` | As strict or stricter | The program of version 14 contains none of the 14 disabled checks' names. The naming rule exempts libraries' types |
| `rebuilt-etcd-revives-deleted-channel.py` | As strict | Only the request that waits for etcd changed |
| `test_upgrade.py`, `viewers.cc` | Stricter | Every field of a backup that no repair changes; a rule for playlist ends |

**A correction:** the second review said that `tests/bugs/history/` reads rotated logs. Its pattern `log.jsonl*` did not match `log.1.jsonl`; the present one does.

# Testing channel updates, signed playback and on-demand transcoding

Tried as a backend and its viewers would, on local clusters of 4 to 6 cabinets, with ffmpeg, nginx and Chromium, on 3 cores of a busy host. Video was 256×144 at 10 or 30 frames/s, and
"long GOP" is OBS's 8.3 s. Each case ran once or twice. Pictures carry their index, so each fetched playlist was decoded and checked.

## Bugs

| Bug | How it showed | Change |
| --- | --- | --- |
| **One segment URL had two bodies** | Change the ladder, publish, kill every process, put the earlier `directory` files back, erase etcd, and restart without one replica. The WAL's header had only the uninitialized record, so the generation was placed again | A replica logs the initialized record before the first frame. The same steps now keep the segment |
| **A ladder change lost acknowledged frames** | 3 of 600 `--channel-lifecycle` seeds failed in a ladder change, see below. After 12 s without the old replicas, a controller gave them up by itself | Only `channel recover` does. Until then the channel has the problem `generation_changing` |
| A ladder change after a merge left the earlier playlists at 503 | They stayed so after the absent replica returned: an archive's merge is never verified. By the code, frames that only this replica held would be lost | The change waits for that replica, its removal, or the retention. The playlists then end |
| A controller's death between the two writes stopped the channel for 25.2 s | SIGKILL at its `channel_placed` | The owner takes over after 3 s; measured 3.1 s |
| `DELETE` with an outdated `If-Match` deleted the channel | `rotate-key` ignored it too | Both, and `end`, answer 412 |
| `"playback": null` made a signed channel public, and `"suspended": null` lifted a suspension | Null selected the default, and a backend can serialize an unset field so | An update refuses both with 400. Ignoring them would give null two meanings in one body |
| `nbf=time.time()` was refused for up to 1 s | The node rounds its time down | The current second counts |
| Two replicas sent their read barriers to a lost cabinet for 5 s | The extra WAL entry changed `--maintenance` seed 1, which then failed P9 | Fixed in the relay tree, with a unit test. The seed's run could not be repeated on the fixed code |
| **Open:** the first viewer of an on-demand channel with a long GOP waits 4.3 to 4.9 s in the page | The page waits for three segments. hls.js and video.js start in 0.5 s, and Shaka in 0.4 s with one stall of 1.2 s. With a 2 s GOP all four start on the source in 0.4 s | `video/page-starts-on-demand-late`. Starting on one segment risks Shaka's stall; starting the encoder earlier needs frames that the log has trimmed |

### The three seeds

In 8357, one old replica lost its disk and another was down for 9 s, which is within the fault model. A session had begun 170 ms before the first write, and later restarted at frame 0.
In 7046 and 8239 (two versions of a segment), the simulator destroyed data on a second old replica before the first had reconciled. It judged that by the new generation's replicas, and now checks the voters too.

The choice was between availability and those frames. A double fault in the second that a change takes is rare, and a channel with two lost replicas already needs an operator, so it waits.
The price: merges do not run for the old generation, so a lost replica and a power loss of another in that second need `channel recover`, where a running channel would merge by itself.

A wrong guess: `channel recover` then needed no change. The unit test passed, and real processes timed out after 19 s: the new replicas' reports expired during the wait, and each new placement restarted the 12 s.

Seeds 4089, 2272 and 1915 passed before any change here; 4089's cause was fixed in the encoder. With the changes, seeds 8001 to 8800 pass; after the last one, to `channel recover`, only 8201 to 8400 were repeated.

## What held

| Area | Tried |
| --- | --- |
| A new ladder with H.264 | Three ladders in turn, over RTMP and SRT, with and without parts, always and on demand, signed. Old playlists end, rewind works, and they need a session. `node remove` of all three replicas in turn; a paused cabinet (3.2 s); a restored older backup; 12 concurrent changes at 4 controllers. The page follows by itself, after a moment of "Service unavailable" |
| Suspension | RTMP and SRT senders exit, and every node answers 403, within 0.2 s, also with the ingest node cut from the controllers. A backup publisher is disconnected too. The page resumes afterwards |
| Bad input | 25 bodies, 12 list queries, 8 revocations and 5 keys: each error names its cause. A private key is refused |
| A backend's certificate | 403 or 404 for `recover`, faults, revoked ids and primaries, also with `..`, `%2e`, a query or a trailing slash. No response has a key's hash or a secret |
| Input | `-readrate 0.6` gives `input_lagging`; 1.5, a 5 s stall, audio alone and a switch to the backup give no lasting lag |
| Without a valid session | Init, segment, hinted part and three playlist forms, as GET, HEAD, `Range` and `If-None-Match`, under 15 spellings of the path, at a node and behind nginx; another channel's session; a second request on an authorized connection; a draining node's redirect. None was served |
| Tokens | 27 malformed or unusual ones. No node's file has a token or a session |
| A node that missed a change | Restarted with every controller down, it refuses from its first answer. Cut from its peers, it serves only a segment from before the change, and 503 otherwise. Cut from the controllers while the channel is created again as signed, it answers 401 |
| Restores | Power loss of every node, an empty etcd and an older backup revive no viewer and no key, also if a new key has the deleted one's id |
| On demand | With both GOPs: the idle and the running primary's cabinet paused, `always` and back on air, the restart after 60 s through nginx with a session. The first playlist took at most 1 s, and requests without a session start no encoder |

Surprising, and left: `"ladder": []` selects the default ladder, and null selects the default of most settings, so a client that sends null for unset fields must omit them.
An off-air update of any setting applies a pending ladder at once. nginx logs the second session of a path that has two.

Not tried: HTTPS viewers, Firefox, overload, and a revocation list near its limit.

## Review of changed tests

| Test | Verdict |
| --- | --- |
| Simulator, PLAY-10 | **Weaker**: any redirect passed. It now follows them to the end |
| Simulator, P6's initial state | Weaker for merged names, which may have one of three states. Otherwise as strict |
| Simulator, the auditor's stored segments | Slightly weaker: it skips a deleted channel's, where it used to dereference null |
| Simulator, workload | A channel with an on-demand threshold above 1 has only the source's probe; raids check its other renditions |
| `FleetTest.ListsChannelsAndBackupInPages` | Slightly weaker: `next_cursor` may be null or absent. The OpenAPI test checks the list's null |
| `RecreatedChannelReusesNoPlaylistUrl` | One unknown name now gets 503 by design, and another keeps the 404. As strict otherwise |
| `NameFromBeforeALongPauseEndsWithTheBroadcast` | Stricter |
| `RefusesUnknownVersion`, the encoder pool's nice value, the viewer server's steering counts, `empty-node-verifies-empty-etcd`, the etcd member policy, `tests/cluster/support/` | As strict |

### From 4a2db677 to 06974555

Read by a reviewer who wrote none of these changes.

| Test | Verdict |
| --- | --- |
| Simulator, disk faults count an old generation's voters | **Fewer faults, and no check changed.** A second loss of synced data now waits until the first node is a complete replica of the ending generation too. That is the stated fault model, and the rule for a running channel, so seeds 7046 and 8239 were outside it. The wait ends when the second write removes the voters. No seed now loses two voters' data; `OnlyARecoveryGivesUp...` covers that with stand-ins, and checks no media |
| `AnotherControllerFinishesAChangeOfTheLadder`, and its stand-ins | Stricter: 10 s instead of 20, and the change ends by the voters' replies instead of a timeout |
| Fleet simulator, P15 | **Weaker** below 20 cabinets: it allows refusals from 70% of the uplinks instead of 84%. That is P15's own limit, and the default of 60 cabinets is unchanged |
| Simulator, P31 | **Weaker in half of the signed seeds**, whose channels start public. A join without a session passes at any time, however long ago the signing was confirmed, and nothing requires that a channel is signed. Intruders are still checked from the confirmation on, which is new coverage. The other half is as strict |
| Simulator, shared bottleneck | Stricter: it adds the audience and P29. Its new test in CI runs one seed and **skips the return within 15 s**, which that seed misses |
| `JoinGateTest` | One case went with the queue of delayed refusals. Slightly weaker: the status and fields of the last refusal are checked instead of all 92, and the counts are kept. Three joins per admission instead of two follows the code, and is as exact |
| `history/known_cpu_saturation` | It left `open_bugs.txt` after holding in two runs, and is not in `regressions.txt`, so **only `--bugs=all` runs it** |
| `history/known_https_join_timeouts` | Stricter: a fifth of the joins must be answered instead of a tenth |
| `test_every_metric...`, `NamesTheCauseOfEachRefusedToken`, `ReadBarrierTest`, `MovePolicyTest` | As strict: one more wait, one more case, a removed `const`, and formatting |

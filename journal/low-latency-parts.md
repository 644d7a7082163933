# Low-latency parts

Viewers were 6 to 10 s behind live, since a playlist listed only whole 2 s segments, and players stay three of them back.
Chunks already committed every 200 ms, but they were no playable unit: the `moof` came with a segment's last chunk, and the audio after all video.

All figures are from one 32-core machine that eight other jobs shared (load average 45 to 140), on three of its cores.

## The part target

HLS (second edition, 4.4.4.9) wants each part to last 85% to 100% of a target that never changes, except a segment's last part and independent ones.
The frame rate is unknown when the channel is created, so the range must hold a whole number of frames at every usual rate.

| Target | Range | Parts per segment at 30 fps | Fails at |
| --- | --- | --- | --- |
| 0.21 s | 0.179 to 0.21 | 10 | 12 fps, and others below 32 |
| 0.25 s | 0.213 to 0.25 | 9 | 10 and 15 fps |
| **0.34 s** | 0.289 to 0.34 | 6 | Nothing from 20 fps on, nor 10, 12 or 15 |
| 0.334 s | 0.284 to 0.334 | 6 | No margin for millisecond timestamps at 29.97 fps. MediaMTX, set to 333 ms, logged `part duration changed from 333ms to 334ms` on a 30 fps test stream |

This table is arithmetic; only 0.34 s was built. A shorter part would save 0.13 s of hold-back, and cost two thirds more requests.

The cut is a function of the frame log: a part ends when the next frame would not fit. Every rendition and every successor therefore cuts at the same frames.
Where no valid cut exists (5 fps, or a gap), there were three choices. The true duration makes the playlist invalid. `GAP=YES` fillers shift the indexes, and tell
players to skip real media. We list the nearest valid duration, and carry the error to the segment's next part. From 3 fps on, a listed boundary is then within one frame of the real one.

## The hold-back

A viewer H behind the newest frame stalls if a part's delay plus its duration exceeds H. `low_latency_failover` cuts the power of the 720p primary's cabinet 20 times,
at 6 Mbit/s with the default ladder and synthetic encoders. One run each:

| Network | Part delay p50; p99 without faults | Worst per loss | Losses that stall at H = 1; 1.25; 1.5; 2 s |
| --- | --- | --- | --- |
| Loopback | 20; 50 ms | 0.55 to 0.75 s | 10; 0; 0; 0 |
| Reference (30 ms, 1% loss) | 104; 146 ms | 0.69 to 0.95 s | 20; 1; 0; 0 |

The last column is computed from the probes' delays. The scenario's own viewers, at 2 s, rebuffered 0.0% in both runs. `PART-HOLD-BACK` was 1.5 s ([then 1.4](low-latency-playback.md), and [now 1.45](bug-video-js-never-starts.md)), which leaves about 0.2 s for a decoder's own buffer
and for the replay of real H.264.

The first version of the scenario used `repeat`, which resolves its target once: 19 of its 20 losses hit a node that no longer had a role, and showed 0.14 s.

## A part is several chunks

One chunk per part would have needed no change to the assembler, and the existing chunk push would have carried it. But a takeover would replay 340 ms instead of 200,
a part of large frames would exceed the 2 MiB bound of a record, and the whole part would be replicated only after its last frame. So chunks stay as they were, and one also ends with each part.
That chunk has the `moof`, and replicas join the rest.

## Parts are pushed as segments are

| Option | Why not |
| --- | --- |
| Keep the chunk stream, and cut parts out of its buffer at the edge | Chunks are dropped when pacing has a backlog, and have no digest. Their only repair is the whole segment, up to 2 s later. A second repair mechanism would be needed |
| Push parts, and then the segment | Twice the bytes |
| **A part is a small segment with its own digest in the live edge** | Chosen. The fetcher, its change of source, the pacer and the cache work unchanged, with a wider key |

The segment's push omits the parts that a subscriber got, and carries the last one. The pacer sends short transfers first, so that push would overtake the parts in the burst after a failover,
and the receiver would fetch the whole segment again. Pushes of one subscription now keep their order behind a part. `PartDeliveryTest` counts the bytes.

A saved segment's header lists its parts' sizes, so a part's URL lasts as long as the segment's, and costs no storage.

## Commits inside a segment were slow

The first run of the part probes showed a median of 63 ms on loopback, from a part's last frame to the probe. Replicas sent each other their acknowledgements only near a segment's end;
elsewhere a commit became known with the next frame (33 ms), and then with the next heartbeat (up to 50 ms). A low-latency channel now always sends them: 7 ms, in the same smoke scenario. Other channels keep the saving.

## What a decoder needs

- A browser treats a gap of two frame durations between decoding times as a discontinuity, and drops pictures up to the next keyframe (Media Source Extensions, coded frame processing). Inside one `moof` a sample's duration covers
  any gap, but a part's last duration is an estimate. The next part's first sample therefore takes the decoding time at which that estimate ends, and a composition offset restores its presentation time. This follows the specification; no browser was seen to fail without it.
- While the video pauses, a segment repeated one picture. Now each part does, or the buffer would have a hole of up to 1.7 s.
- A successor opens a new x264 encoder in mid-segment. It starts with an IDR picture under the same parameter sets, so the committed parts stay decodable.
- With B-frames in the input, a transcoded picture leaves the decoder about two frames late, so it can be in the part after that of its input packet. A segment's last part makes up for it.

## Renames

A part has no generation. A node serves it only under the name of a live edge that lists its digest.

| Event | The segment in progress |
| --- | --- |
| A pause | Is finished first, if it has a part. The governor counts the cores as leaving |
| Its input was trimmed | Is abandoned. The old name answers 503 for good, and the new one starts at a later number |
| A merge | Moves to the new name with its parts, since the lost replica and a rolled-back one may have committed another version of the last. The old playlist gets 503, and no `EXT-X-ENDLIST`, which would lose those parts |
| `channel recover` | Stays in the archive. New segments have other numbers |

In the simulator, `single_copy_commit` and `stale_playlist` each violate P27, at seeds 63 and 1. `merge_keeps_names` seemed to, at seed 444, but that seed failed without the defect too:
the checker wrongly required a part in the empty playlist of a new name. Merges of parts have unit tests instead.

## Cost

`tools/low_latency_benchmark.py`: 600 live HTTPS viewers of one 3 Mbit/s ffmpeg stream, on loopback with an MTU of 65,536. Each server is on one core, and its CPU time without viewers is subtracted.
The runs alternate. The stream has no audio, which favors MediaMTX: it would put that in a second playlist.

| Viewers per core | Run 1 | Run 2 | Run 3 | Ratio of medians |
| --- | --- | --- | --- | --- |
| Parts | 3,241 | 3,471 | 3,198 | |
| Whole segments, same channel | 5,129 | 3,318 | 4,227 | 0.77 |
| MediaMTX 1.17.1, parts of 333 ms | 1,163 | 1,120 | 1,158 | 2.80 |

These are extrapolated from a core that was 12% to 54% busy, and the ratio to whole segments is within the noise of 0.6 to 1.05. Six times the requests cost little, because encryption and copying of the same bytes dominate,
and the request coalescer answers all viewers of a part with one request to the protocol thread. By its lines, an H.264 playlist with parts has a little over 2 KiB, and so misses the batched sends. That was left: they save 11% of a playlist's cost, which is below this noise.

## Surge and overload

`low_latency_surge` adds 4,000 viewers at 2 s behind live to 900, on six nodes and at 1/50 of the bitrate. With nodes and generators on three cores, it had no violation or refusal,
0.0004% rebuffering, and a part delay of 145 ms at p99. A first run, with 5,000, was invalid: one generator process had them all, and ran 85 ms late. The runner now counts a viewer six times for such scenarios.
The surge to 900,000 has not been run with parts.

`uplink_overload` with parts passes with no violation: 0.11% rebuffering, while 85% of the sessions are refused.

# Low-latency playback, and other players

The goals are 1.5 s glass to glass in the player page, 2 s in stock players, and no stall at 2 s in 20 losses of the primary's cabinet.

All runs are `tools/video/measure_playback.py`: a burnt-in clock, a transcoded 144p rendition, Chromium 156, hls.js 1.7.5, Shaka 5.3.8, video.js 8.24.1 and MediaMTX 1.17.1.
The cluster and the browser shared seven cores of a busy machine. The picture is trivial to encode and decode, so a 1080p failover takes longer. [Performance](../docs/performance.md#glass-to-glass) has the final figures.

The first measurements had the page freeze for 5 s in 3 of 28 losses at a hold-back of 1.25 s, and Shaka stall in 13 of 20. The page's default was raised to 1.75 s.
Nine cores then ran seven measurements side by side, beside a build, and players started up to 11 s late. **Stall counts explained nothing. `--trace`, which logs each request, the buffer and
`SourceBuffer` calls, showed each cause below within a run or two.**

## Six defects

| Symptom | Cause | Fix | Before; after |
| --- | --- | --- | --- |
| The page freezes for 4.75 s | hls.js trimmed its back buffer 3 ms before it appended a part. It then takes the segment for evicted, marks its earlier parts as not loaded, and at the segment's end waits until they leave the playlist | No trimming with parts | Once in each of two runs of 2 minutes; never in 120 losses |
| The page then stays 6 s behind | It took any distance over 4 s for the viewer's choice | Only a pause, a seek back or a chosen rate is a choice | 6.2 s; 1.37 s after two losses of its own node |
| From the fifth stall on, each lasts 2 s | Chromium stays stalled with ever more buffered, up to 3 s. That fits an audio threshold that doubles with each underflow | A seek to the same position | Longest freeze at a hold-back of 1 s: 2.4 s; 0.45 s |
| Shaka loses up to 1.7 s of video | It calls `abort()` if a part's `tfdt` is 1 ms from its listed time, and the browser then waits for a keyframe. After a takeover, decoder threads held back 200 ms of pictures. With B-frames, **every** segment was 67 ms off | A part's decoding times are fitted to its listed interval, and its end flushes the due pictures | 7 of 7 losses, and with B-frames 20 stalls in 20 s without a loss; 0 of 120 |
| video.js is 13 s behind with parts | After a segment's last part it asks for that part again, and the browser's cache answered for 12 s | `max-age=0, s-maxage=12` | 13.2 s; 2.1 s |
| video.js never leaves a silent node | It throws on a pathway clone without the optional `PARAMS` | An empty `PARAMS` | 29 s, until the node returned; 0 to 1.2 s in five losses |

Wrong guess: that the page's freeze came from the failover, or from the server. It began 3 s before a loss, and also without one. It depends on the phase between the playhead's
crossing of a segment boundary and the parts' arrival, so on the hold-back, which made 1.75 s look safe.

In Firefox, the position stops 40 ms beyond the live edge when the broadcast pauses, and hls.js then sought back by a segment. The page now steps inside the edge first.

### Fitting the decoding times

| Option | Verdict |
| --- | --- |
| List each rendition's true part durations | With B-frames, the last part has 12 pictures, and exceeds the part target |
| End a transcoded part two input frames later | Renditions would no longer cut at the same record |
| Delay decoding times to the first part's | Negative composition offsets, by which ffmpeg delays all video against the audio |
| Map them linearly onto the listed interval | Chosen. Offsets are positive, except for up to 10 ms of timestamp jitter |

The first version had no such bound. When the frame rate rose from 1 to 15, a part began 0.5 s before its listed time, and ffmpeg moved the video by that much.
The first part after a discontinuity keeps its times, for [hls.js](player-failover.md#the-hole-at-a-discontinuity). With B-frames, or after a gap in the input, Shaka should therefore still lose the rest of that one segment; this was not measured.

## Stalls against hold-back

One run of 20 losses on each network, with all players side by side. The upper line is loopback, and the lower one the reference network.

```mermaid
xychart-beta
    x-axis "Hold-back of the page (s)" ["1", "1.15", "1.3", "1.5", "1.8 to 1.9"]
    y-axis "Losses with a stall, of 20" 0 --> 20
    line [8, 1, 0, 0, 0]
    line [7, 0, 0, 0, 0]
```

| Hold-back (s) | 0.75 | 1 | 1.15 | **1.3** | 1.5 | 1.9; 1.8 |
| --- | --- | --- | --- | --- | --- | --- |
| Loopback: glass to glass (s) | 0.85 | 1.08 | 1.25 | 1.35 | 1.58 | 1.93 |
| Losses with a stall | 14 | 8 | 1 | 0 | 0 | 0 |
| Reference: glass to glass (s) | | 1.10 | 1.25 | 1.40 | 1.64 | 1.90 |
| Losses with a stall | | 7 | 0 | 0 | 0 | 0 |

These runs precede the seek, so a long stall sometimes left a player far enough behind for the next loss. With it, 1 s stalls in 13 and 12 losses.
The default is 1.3 s, the highest of these that meets the goal. In 80 more losses it stalled once, for 0.1 s.

Stock hls.js adds its start-up time, 0.3 to 0.7 s, to `PART-HOLD-BACK`: at 1.5 s it was 1.97 and 2.19 s behind in these runs. Shaka is up to 0.15 s closer than that value.
It is now 1.4 s. At 1.3 s, Shaka would be about as close as the page at 1.15 s.

## The viewer's node is silent for 30 s

Two runs of two successive losses each (`--lose viewer --losses 2`). Freezes in seconds:

| Player | First loss | Second loss |
| --- | --- | --- |
| hls.js, whole segments | 0.7; 0.8 | 4.0; 0 |
| video.js, whole segments | 1.2; 1.1 | 0; 0 |
| Shaka, whole segments | 7.1; 7.2 | 20; 20 |
| The same, [configured](../docs/playback.md#other-players) | 0; 0 | 27; 24 |
| The page, parts | 2.0; 2.5 | Not run; 1.9 |
| video.js, parts | 6.1; 2.8 | 0; 2.0 |

Steering reaches Shaka in time, but it waits for the 10 s timeout of its request in flight, and no response can shorten that. Its compiled build renames the `ID` and `HOST` properties of a pathway clone,
so it knows only the two nodes of its join, and avoids a failed one for 60 s.

## The surge with parts

`low_latency_surge` with `--set surges.0.add=N`, at 1/50 of the bitrate. Six nodes and the generators shared the seven cores. One run each:

| Added viewers | Peak requests/s | Refused | Rebuffering | Delay p99 (ms) | Refused, rebuffering before admission by the lowest rendition's load |
| --- | --- | --- | --- | --- | --- |
| 16,000 | 68,524 | 0 | 0.0002% | 185 | 0, 0.0006% |
| 22,000 | 93,770 | 0 | 0.0003% | 255 | 6%, 0.03% |
| 32,000 | 126,108 | 12% | 0.009% | 293 | 40%, 2.2% |

Each run with refusals also violates P15 three times, with `join got overloaded without overload`. The nodes probably waited for the shared cores, while the checker counts their configured ones; this was not diagnosed.

## The backup publisher on the reference network

`measure_backup_switch.py --network reference --switches 6`, one run each, at a load average of 3 to 6:

| Senders | Added segment delay by switch (s) | With an output dead for 40 s |
| --- | --- | --- |
| One `tee`: 2,700 of 2,700 frames, none different | -0.01, 0.01, 0.02, 0.10, 0.35, 0.02 | 0.11 |
| `--independent` | 1.61, 1.65, 1.39, 1.19, 0.74, 0.75 | 0.05 |

Two earlier runs of each gave no figure. The tool did not loop the independent clips. With `tee`, it read `channel show` just after a cabinet returned, which at times named no ingest node; it now reads it before the next loss.

# Low-latency playback, and other players

The goals are 1.5 s glass to glass in the player page, 2 s in stock players, and no stall at 2 s in 20 losses of the primary's cabinet.
The page first stayed 1.25 s behind the last part, the lowest value at which the [probes](low-latency-parts.md) had no stall on loopback.
The "page" and the "default page" below have that value. It froze for about 5 s in 3 of 28 losses, and never at 1.75 s, so **the default is now 1.75 s**, which misses the goal of 1.5 s.

All runs are `tools/video/measure_playback.py`: a burnt-in clock, a transcoded 144p rendition, Chromium 156, hls.js 1.7.5, Shaka 5.3.8, video.js 8.24.1 and MediaMTX 1.17.1.
They precede the single overload controller. Only the runs of 20 and 8 losses had frame batches and the page's longer reload timeout.

**The wrong guess was that nine cores could run seven measurements side by side, beside a build.** Nodes logged `cpu_overload`, and players started late. These runs need repeating on an idle machine.

## Glass to glass on loopback, median in seconds

| Load average at the end | Page | hls.js | Shaka | hls.js from MediaMTX | Shaka from MediaMTX |
| --- | --- | --- | --- | --- | --- |
| 17 | 1.29 | 2.09 | 1.88 | 1.69 | 1.19 |
| 22 | 1.29, with one freeze of 4.8 s | 2.11 | 1.39 | 4.12 | 0.62 |
| 44, with `cpu_overload` | 9.80 | 9.37 | 5.87 | 9.72 | 6.69 |
| Firefox 153 ESR, 21 | 2.00, later 1.30 | 4.13 | 3.37, later 1.93 | | |

Stock hls.js keeps its start-up delay. In Firefox, three losses of the primary froze the page for at most 0.06 s (two had a `waiting` event), hls.js not at all, and Shaka for 0.5 s.

## Twenty losses of the primary's cabinet

One run on loopback, with a load average of 19 to 44, and `cpu_overload` events:

| Player | Delay before; after (s) | Losses with a stall | Longest freeze (s) |
| --- | --- | --- | --- |
| Page, hold-back 0.75 s | 2.33; 2.86 | 7 | 2.3 |
| 1 s | 7.18; 7.19 | 0 | 5.8, before the losses |
| **1.25 s** | 1.78; 6.29 | 2 | 4.9 |
| 1.5 s | 1.75; 6.12 | 1 | 4.4 |
| 1.75 s | 2.00; 1.85 | 0 | 0 |
| hls.js | 2.91; 2.95 | 0 | 0 |
| Shaka | 2.41; 3.02 | 13 | 1.8 |

This shows two open defects in the page. A stall can last 4 to 6 s while other players of the same node continue; the cause is unknown.
And `BufferControl` takes a distance of over 4 s beyond the target for the viewer's choice, so the page then never catches up by itself.

On the reference network, every player started 6 to 11 s behind and stayed there, so that run says nothing about 2 s. Only Shaka stalled, in 5 losses.
A second run, of 8 losses at a load average of 3 to 9, started normally. The default page, 1.35 s behind, froze once for 4.8 s and ended 6.2 s behind, so overload does not explain that freeze.
With a hold-back of 1.75 s, it was 1.83 s behind and never stalled. Stalls were not plotted against hold-back, since the players did not keep theirs.

## The viewer's node is silent for 40 s

Whole segments, one run each, with a load average of 17 to 43. Stock Shaka froze for 7.4 s, and stock video.js for at least 30 s.
Shaka did not freeze with the configuration in [playback](../docs/playback.md#other-players), 10.6 s behind live instead of 6.6. No configuration of video.js was tried.

## The backup publisher on the reference network

`measure_backup_switch.py --network reference --switches 6`, one run each, at a load average of 3 to 6:

| Senders | Added segment delay by switch (s) | With an output dead for 40 s |
| --- | --- | --- |
| One `tee`: 2,700 of 2,700 frames, none different | -0.01, 0.01, 0.02, 0.10, 0.35, 0.02 | 0.11 |
| `--independent` | 1.61, 1.65, 1.39, 1.19, 0.74, 0.75 | 0.05 |

Two earlier runs of each gave no figure. The tool did not loop the independent clips. With `tee`, it read `channel show` just after a cabinet returned, which at times named no ingest node; it now reads it before the next loss.

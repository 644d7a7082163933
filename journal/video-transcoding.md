# Transcoding H.264 under a lease

Figures are from a shared 32-core AMD EPYC machine under other load. The input is the clip of `tools/video/measure_video.py`: 1080p30 at
6 Mbit/s with B-frames.

## A separate executable

| Program | Shared libraries | Time to print `--help` | Resident memory |
| --- | --- | --- | --- |
| `vmesh` | 14 | 13 ms | 15 MiB as a node that holds no frames |
| `vmesh-media` | 103 | 42 ms | 23 MiB before its first packet |

The libraries alone nearly spend a node's 25 MiB, and a decoder needs its own process anyway. The node sends the rate control state with
each request and gets it back with each response, so a dead worker loses only its reference pictures.

After a crash the new worker does not retry the GOP, which would take up to 2 s and probably crash again. It emits black pictures, one per
packet, so the rendition has no gap and its primary never looks stalled. The checkpoint records that, and a standby skips the same packets.

## Getting the last pictures out of the decoder

libavcodec holds reordered pictures back, so the last two of a segment would wait for the next segment's packets. Draining releases them but
discards the references, which a segment that ends inside a GOP still needs. A packet with only an end-of-sequence NAL unit releases one
picture and keeps them.

The first version then lost the IDR picture after such a release: 11 of 17 cluster tests failed, most with frame 59 in place of frame 60. The decoder appears to reset its
output order only when it releases the picture before a keyframe by itself. Flushing at each keyframe fixed it. The tests
saw this because each picture shows its index; frame counts and timestamps were right, since a missing picture is concealed.

## Takeover with a long GOP

The new primary must decode from the source's keyframe. For a whole 8.33 s GOP, with `ffmpeg -benchmark`, three runs each:

| Decoder | Elapsed, s | CPU, s |
| --- | --- | --- |
| One thread | 2.07 to 2.41 | 2.1 to 2.4 |
| One thread, reference frames only | 1.16 to 1.33 | 1.2 to 1.3 |
| Four frame threads | 0.78 to 0.88 | 2.4 to 2.6 |
| Four threads, reference frames only | 0.68 to 0.72 | 1.4 |
| **Eight threads, reference frames only** | 0.46 to 0.48 | 1.5 |

Detection takes 0.7 s, so one thread misses the 2 s limit. A standby that decodes would remove the replay, at 0.25 cores for each of six
standbys: 1.5 cores per channel, all the time. It was not built. Frame threads delay the output, so the next keyframe drops them.

The replay appends empty chunks, which satisfy the progress timeout, and the CPU governor ignores it. That was not enough. In one of the first
three failovers the governor moved the rendition again 1.3 s after the takeover: the 720p worker needs 0.85 cores on its one thread, so the
backlog did not shrink. An encoder with over 250 ms of backlog now reopens with three times the slice threads. After that change one of the
20 failovers with this GOP that `docs/performance.md` reports still had a third epoch; its logs were not kept. Two other runs at about the same
time aborted, one on a playlist that answered 503 and one because a worker had exited. Load from other programs is the likely cause: workers
run at nice 10. The tool now prints overload events.

The tool's first version skipped the segment in progress for some fault times, and reported 0.2 s for a failover near the worst phase.

## Rate control

The rate factor moves by `3 * log2(actual / target)` per segment. While the VBV binds, `actual` is at most 1.1 times the target, so the step is
at most 0.4 however wrong the factor is. Over the first 16 s, 360p ran at 836 kbit/s for a target of 750. Stepping from the factor that x264
effectively used gave 762 over 18 s, and 746 over 40 s.

The frame rate is in the SPS, so it is fixed at a session's first picture, and the VBV rate is scaled by the measured frame duration. The
level is explicit for the same reason.

A first comparison put ffmpeg 10 dB lower. Its constant-rate output had duplicated one frame, which shifted every comparison.

## What independent renditions cost

The goal was 1.15 times the CPU of one ffmpeg process. The three workers take 1.6 to 1.7 times, and 1.9 to 2.0 times with all six node processes.
The first of three runs:

| Part | Cores |
| --- | --- |
| ffmpeg: one decoder, three scalers and encoders | 1.13 |
| Two more decoders | 0.5 |
| The rest of the workers, not broken down | 0.2 |
| Six nodes: replication, syncs, leases and three viewers | 0.3, of which 0.13 remains off air |

Decoding is a fifth of the ladder's cost, and each owner pays it. Options, per 8.3 s of input:

| Option | Result |
| --- | --- |
| No deblocking of non-reference frames | 1.9 to 2.2 s against 1.9 to 2.3 s: within the noise |
| No deblocking at all | 1.7 to 2.0 s, but errors accumulate: 35.9 dB against the exact picture at 360p |
| Bilinear or fast bilinear scaling to 360p | 2.8 to 2.9 s or 2.4 to 2.9 s, against 2.8 to 3.1 s with decoding. ffmpeg would gain the same |
| One decoder for a channel | Not built. All renditions would share a node and its failures, or raw pictures would cross cabinets at 750 Mbit/s |

None was adopted.

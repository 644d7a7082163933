# Testing cues, recordings and clips

A model that wrote none of them used the real programs as `docs/cues.md` and `docs/recording.md` describe: five cabinets of one node on three shared cores, H.264 from ffmpeg 5.1 over RTMP, and `file://` destinations. Each case ran once.
"Plays" means that ffmpeg decoded as many pictures as were sent, or as the listed durations imply. It does not compare their content.

## Fixed

| Bug | How it showed | Cause and fix |
| --- | --- | --- |
| The manual's remedy for `progress_damaged` ruined the recording | With the recorder still running, the new directory reached `ended` without an initialization segment. It listed three segments that were in the moved directory, and called four retained ones `lost`. ffmpeg got 0 of 392 pictures, and now gets all | Only `ProgressStore` forgot the old directory. The copier and the catalog's cursor did not. Now the whole `BroadcastRecorder` is replaced |
| A later session changed the variants of earlier media | After 7 s of audio only, a clip of the first session and the whole recording offered only 144p, as 128x72. After a smaller picture, the source had that size and level | Variants came from the live edge. Now they come from the largest picture of the range, and a recorder keeps the largest that it has seen |

Reading the code for the first fix showed three more ways to the same result. Each has a case in `recorder_test.cc`:

- A recorder that had read some pages before a damaged one kept their segments. A lower revision was its only sign of a move, and it had loaded none.
- A second recorder could pass the old revision before the first looked again. For both cases, the head now has a random `incarnation`.
- The new directory began at revision 1, so `broadcasts.json` kept the old state. Revisions now continue from that entry.

`BANDWIDTH` and `FRAME-RATE` of a clip still come from the live window: the history has no sizes.

## A clip that started inside a GOP

A clip of only the source, with a GOP of 8.3 s, answered 200 and had no picture in 6 s. The history records no keyframes.

| Option | Result |
| --- | --- |
| Record keyframes in the history | Exact, but it changes a stored and replicated message |
| Start earlier by the GOP's known length | Only the last interval is known, and scene cuts vary it |
| Start earlier by the longest accepted GOP, 20 s | Chosen. It stops sooner at a discontinuity, or at a segment of the window that starts with a keyframe. If it reaches the retention's start, the answer is 410 with the cause |
| Also add `EXT-X-START` at the requested time | Rejected. With `startPosition` there, hls.js loaded no earlier segment, and decoded 16 of 38 pictures in its first 3.8 s |

The reproduction now gets all 242 pictures from the previous keyframe on. With a lead-in whose first 6.6 s have no keyframe, hls.js, Shaka and video.js in Chromium played through it without a stall, and showed pictures from that keyframe (one run each; Safari is untested).

A segment of the history counts as aligned if the window has at least two of its discontinuity sequence, and all of those start with a keyframe. This has a cost and two limits:

- Before the last discontinuity, an aligned source is treated as unaligned. Such a clip omits the source, or has a needless lead-in. Otherwise the fault would return for whoever corrects the encoder's interval and reconnects.
- A source that was unaligned, and became aligned without a discontinuity, gets no lead-in.
- A pause of the video does not count towards the GOP's limit, and an intra refresh needs up to two periods. Either can exceed the lead-in.

## A break that ended in a lost gap

Its `EXT-X-CUE-IN` was on a segment that no recorder had. The playlist now has that tag after a gap if the segment before it is in a break, and the one after it neither continues nor ends one. No stored record changes.
The break's real end is unknown, so its `EXT-X-DATERANGE` gets no `DURATION`. If another break began in the same gap and continues after it, one `EXT-X-CUE-IN` ends both.

## What held

| Case | Result |
| --- | --- |
| 13 cues and 13 tags on a low-latency channel, through a killed transcoder, a killed ingest node with a backup publisher, a cabinet's power loss and a killed recorder, with one id repeated throughout | Each once. Live, rewind, clip and recorded playlists agree in both renditions, and the recorded bytes equal the served ones |
| Ids and texts with quotes, CR, LF, `{$x}`, emoji, and at their limits | Accepted; ids are percent-encoded |
| 30 bad bodies: wrong types, NUL, invalid UTF-8, 200 kB, 5,000 nested arrays, durations of 0, -1, 3601 and NaN | 400, or 404 for an unknown `end` |
| Cues off air; on signed and on-demand channels; across a reconnection; open at `channel end`, with an id reused afterwards | As documented |
| SCTE-35 and ID3 from `vmesh publish --input --loop` | Once per loop, in the recording too |
| Three sessions with a new size, two recorders, SIGKILL of one and of both | 630 of 630 pictures, in the recording and the clip |
| A broadcast of 1 s; a deleted and recreated channel; `record` cleared; an unpaced publisher | Each plays |
| A full destination for 6 s, and a read-only one for 5 s | `destination_failed`, and no gap. A recorder that starts on a read-only one exits with `io_error` |
| No recorder for longer than the retention | The gap is reported, and the rest plays |
| Clip ranges: reversed, empty, malformed, future, expired, years 0 to 9999, `+02:00` plain and encoded, `-05:30` | The documented status, or the right segments |

Not tried: S3, SRT, browsers, synthetic channels, merges, and an outage of etcd.

## A mistake

The first run with a full destination filled the host's disk instead. `nsenter --wd` opens the directory before it enters the mount namespace, so a relative path missed the tmpfs. The second run used an absolute path, checked the file system's size, and gave `dd` a count.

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

`BANDWIDTH` and `FRAME-RATE` of a clip, and whether its source counts as aligned, still come from the live window: the history has no sizes or keyframes.

## Open

| Bug | Why it stays |
| --- | --- |
| A clip of only the source, with a GOP of 8.3 s, had no picture in 6 s (`video/clip-starts-inside-gop`) | It must start at the previous keyframe, which the history does not record. That changes a stored and replicated message. A fixed margin would lengthen every such clip, and still miss longer GOPs |
| A break whose end is in a `lost` gap never gets `EXT-X-CUE-IN` (`video/recording-gap-leaves-break-open`) | The gap is reported, and the break has its planned duration |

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

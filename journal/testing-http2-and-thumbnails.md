# Testing HTTP/2, thumbnails, the complete era and upgrades

A model that wrote none of this code read it, and then used the real programs, on two cores of a saturated host.

## A stalled publisher's last picture was served at an age of 17 s

ffmpeg was stopped with SIGSTOP, with its connection open. The session's timeout saved the open segment 10 s later. Its date was old, but a barrier had just missed it, and so it counted as new.
The picture of second 6 was served until second 23.6. The random test missed this because its segments are always saved on time.

| Option | Assessment |
| --- | --- |
| Mark the segment that a timeout ends | Exact and prompt, but a new field of the log and of live edges. Not built |
| Distrust a short segment | A stall just before a keyframe leaves a full one. Not built |
| Trust an old date | A publisher whose clock has drifted would have no thumbnail |
| **Wait for the segment after it** | Chosen. That one began after the barrier, whatever ended it |

The cost falls on channels whose dates are wrong: a request that finds no cached picture waits for two segment ends instead of one. With dates 6 s behind, seven requests took 3.0 to 3.5 s, and their pictures were 2.1 to 2.4 s old.
An attempt's timeout rose from 5 s to 6 s for that. After the fix, the stalled channel answers 503 from second 15 on.

## Short DATA frames earned no frames

The frame limit credits one frame per 512 bytes of a body, but it rounded down for each DATA frame. A client with a window of 511 bytes got `ENHANCE_YOUR_CALM` after 525 KB. It now reads a segment of 1.75 MB.
A window of 100 bytes still exceeds the limit, as documented.

## Open

| Script in `tests/bugs/video` | Result |
| --- | --- |
| `long-gop-has-no-thumbnail` | With a GOP of 19 s and only the source, 6 of 22 requests got `no_picture` |
| `leading-dates-give-old-thumbnail` | With dates 12 s ahead, a picture was served 15.6 s after the last frame |

A cue to a new cluster that still awaits its third cabinet gets the right status, 503, but its message says that etcd was restored or emptied.

## What held

| Area | Cases |
| --- | --- |
| HTTP/2 | Ranges, HEAD and conditions; a segment beside a blocked reload; zero and negative windows; 100 streams; SIGHUP, a drain and SIGTERM |
| Random requests, resets, window changes and closes | 530 connections, half of them under ASan and UBSan. All 9,396 ranges were right, and no sanitizer reported |
| 60 stalled connections of 100 streams | 22 MiB more, and no more CPU time. Closed stream windows were reset, and a full socket was closed |
| Two sessions, forged ones and none, mixed on one connection | 1,846 responses, each with the right status. A revocation refused that viewer's blocked reload and part, and not the other's |
| An uplink of 100 Mbit/s, saturated | 94 Mbit/s of bodies. Playlists on a busy connection took at most 20 ms, and thumbnails were shed |
| Thumbnails | 2x2 to 4096x2, odd sizes, 4:4:4, 10 bits, gray, interlaced, anamorphic and noise; deletion and re-creation; signing and suspension; a new broadcast; a stopped decoder; 30 channels at once |
| The complete era | A new cluster; an emptied etcd with and without channels; an era without the key, as 0.4.0 leaves it. With dead nodes in two cabinets, the 503 ended when one was removed. One or two cabinets need `accept-store`, as before |
| `channel.degraded` | None during a deletion, a suspension, a restore, an emptied etcd, a rolling upgrade, or paused or restarted controllers. One, and then `channel.recovered`, when three of six nodes were killed |
| The runbook's upgrade | Four cabinets from level 1 to 2 under a live channel, with the refusal of an early finalization |

With three of four nodes killed, no `channel.degraded` came: a controller that hears no majority of the cabinets marks no node down.

Not tested on the real programs: more than 128 MiB of held segments, ThreadSanitizer, and the programs of release 0.4.0.

## The fix left a lagging input without a thumbnail

The dashboard's browser test then failed in the full run. Its input runs at half of real time, so a segment takes 4 s, and the wait for the second new one ended after 3 s.
Each wait now lasts 4.5 s, which is as long as that segment could still be selected. An answer of `off_air` for a stalled channel is 1.5 s later.

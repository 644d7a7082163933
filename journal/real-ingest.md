# Ingest of RTMP, SRT and files

## Problem

Real broadcasters speak RTMP or SRT, with timestamps that wrap, jump and round. Fencing and acknowledgement already existed
for the native protocol, and must not exist three times. An idle node must stay under 25 MiB and 0.5% of a core.

## Where libavformat and libsrt run

A minimal program with each library, idle for 5 s, one run each:

| Program | RSS | Threads | CPU |
| --- | --- | --- | --- |
| Empty | 1.5 MB | 1 | 2 ms |
| Linked with libavformat (134 shared objects), never called | 26.8 MB | 1 | 67 ms, all at startup |
| libsrt, listening | 6.0 MB | 4 | 27 ms; its receiver wakes 105 times a second, 0.4% of a core |

Either library alone spends one of the two budgets. Options for SRT:

| Option | Verdict |
| --- | --- |
| libsrt in the node from startup | 0.4% of a core on every idle node |
| libsrt in the node, started by the first datagram | Not built. A crash in it would take the node's leases along |
| A gateway process that inherits the node's UDP socket at the first datagram | Chosen. The datagram stays in the socket, so the first handshake succeeds |

With the last, an idle node with all ports open measured 13.9 MiB RSS and 3.5 ms of CPU in 5 s (0.07%).

The gateway reuses the reference broadcaster and the demultiplexer process of `publish --input`, so it adds no session
logic and no input to the core. The key check of the listen callback is a real HELLO. That callback blocks the thread that
receives for all publishers, so it waits 10 ms, or 100 ms once a second, and then accepts provisionally. libavformat
in Debian loads the GnuTLS build of libsrt, so the gateway links the same build: two copies would share symbol names.

## RTMP

libavformat's listener serves one publisher and ignores the key, and Debian has no RTMP server library, so the handshake,
chunks and AMF0 are written here. They are a translator inside the existing ingest server, which keeps sockets, timeouts
and backpressure in one class. The handshake is the plain one. ffmpeg and librtmp (through curl), from which the client of
OBS derives, both publish with it. A unit test replays the command sequence of OBS.

OBS 29.0.2 itself was run by hand under Xvfb, with one color source and default output settings (720p30, 2,500 kbit/s, a
keyframe every 250 frames). Over RTMP, 12 segments were saved in one session, and the source rendition was unlisted for its
keyframe interval, as designed. Over RTMPS it refused a certificate with only an IP address, reporting a name mismatch. With
`public_host` and an RSA certificate with only that DNS name, it saved 7 segments in a shorter run.

A URL without `?key=` is refused before HELLO. Otherwise a user who pastes only the key into OBS would have it
logged as an unknown channel name.

## Timestamps

- One offset for both tracks fails when only one jumps, and independent offsets lose synchronization when both jump at
  different packets. So each track has an offset, and takes the other's whenever that lands nearer its expected time.
- Audio is timed by sample count, since at 44.1 kHz a millisecond is 44 samples, and each rounding would be a gap or overlap.
  The 60 ms threshold is a choice, above two packets of jitter; it was not tuned by listening.
- Holding each frame until the next would give exact durations and keep trailing audio, for 33 ms more delay on every
  segment. The duration is estimated instead, as the mean of recent intervals near their median.
- `--loop` adds the file's duration to the timestamps. Relying on jump detection would shift audio against video by the
  difference of their lengths, once that exceeds 250 ms.
- `avformat_find_stream_info` is skipped for pipes, where it would buffer live input. Matroska files need it for the DTS.

## Loss at the end of an SRT stream

Four simultaneous ffmpeg senders of 180 frames had 178, 179, 178 and 178 saved. This was first written off as a property of
SRT. It was two bugs of the gateway. A packet capture showed all 90 pictures of a clip on the wire in every run below, and the
loss grew with the latency setting, which pointed at the receiver's buffer. Frames saved of 90, four senders each:

| Gateway | Default latency, 120 ms | Latency of 1 s | `linger=2` |
| --- | --- | --- | --- |
| Stops at the first error of `srt_recv` | 88 | 62 | 90 |
| Retries while `SRTO_RCVDATA` is positive | 89 or 90 | 89 | 89 or 90 |
| The same, with a non-blocking socket | 90 | 90 | 90 |

After the peer's shutdown, libsrt 1.5.1 reports a lost connection whenever the next buffered packet is not yet due. The last
frame took longer to explain. The first guess, that the sender's last packet followed its shutdown, was wrong: the capture had
them in order. Counting bytes showed exactly one packet missing. A blocking `srt_recv` that the shutdown wakes reads one
packet from the buffer, and then reports the failure in its place. The non-blocking path has no such step.

Without `linger`, ffmpeg itself sometimes closes before sending its last one or two packets, which were audio in this clip.

## Stall beside nginx-rtmp

`tools/video/measure_rtmp_stall.py` kills the RTMP server, and ffmpeg reconnects 1 s later with a keyframe. The longest interval
between source segments, for kills at 1/6, 1/2 and 5/6 of a GOP:

| GOP | nginx-rtmp | vmesh |
| --- | --- | --- |
| 2 s | 3.57, 4.21, 4.90 s | 1.94, 2.29, 2.94 s |
| 8.33 s | 10.96, 13.71, 16.45 s | 2.76, 2.10, 2.12 s |

nginx loses the GOP in progress and cuts only at keyframes. vmesh saves the committed part when the next session begins, which
splits the outage into two intervals. The frames of the outage itself are lost in both.

## Fuzzing

A first run of a standalone RTMP target, from an empty corpus, made 490,000 executions in 45 s. `./run fuzz` now has it with
seeds, and with targets for the normalizer, native H.264 frames and URLs. One run of 120 s per target, all at once at idle
priority on an overloaded machine, under ASan and UBSan:

| Target | Executions | Edges |
| --- | --- | --- |
| `rtmp` | 210,529 | 3,761 |
| `normalizer` | 466,183 | 2,679 |
| `media_frames` | 859,982 | 1,667 |
| `address` | 1,055,893 | 1,225 |
| `http` | 1,504,582 | 681 |
| `file` | 1,740,889 | 370 |
| `peer_message` | 113,468 | 17,101 |
| `replay` | 69,835 | 14,222 |
| `ingest` | 3,515 | 13,405 |

None failed. `peer_framing` stopped at a 20 s timeout on an input that takes 1 ms alone, so that was CPU starvation.
`ingest` starts a scripted cluster for each input, and its count is too low to mean much.

# Pushing chunks ahead, or only saved segments

The product pushes chunks ahead. The first experiment rejected that; [the second](#the-second-attempt) reversed the decision.

A segment leaves the replicas once it is saved, so each hop of the relay tree adds a whole transfer to its delay.
Its chunks are committed earlier, and could travel while the segment is still being encoded.

In the experiment, replicas and relays forward each committed chunk to their push subscribers. The last push
omits those bytes, and the digest check covers the result. It was added in 746dc9c and removed in 0e1a9e7.

The load is `scenarios/full_bitrate_failover.json` cut to 4 cabinets of 3 nodes, 2 channels at 6 Mbit/s with a
negligible encoder cost, 8 viewers, 24 s and no faults, at a round trip of 10 ms. The builds alternated on a busy
machine, and no run had a violation. The figure is the p99 of segment delay, in ms.

| Node uplink | Saved segments | Chunks ahead |
| --- | --- | --- |
| 2,000 Mbit/s | 76, 74, 70 | 47, 47, 57 |
| 200 Mbit/s | 189, 174, 334 | 141, 154, 155 |

Chunks ahead won every pair, by 13 to 29 ms on the fast link. The product kept sending saved segments:

- On the fast link it already meets the goal of four round trips + 50 ms, and the gain is 1% of a segment.
- Chunks multiply the pushes, the third most frequent delivery message in a large fleet, by ten or more.
- Each relay needs another buffer per rendition, with a bound. A subscriber that changes its source in the middle
  of a segment gets a wrong prefix, and then fetches the whole segment, exactly during a failover. The experiment
  handles neither well, and was not run with faults.

So there is no switch: the code is not fit to be turned on. It is the place to start for low-latency HLS, which needs
chunks at the edges anyway.

## Pulling saved segments

The third option sends only notices, and each tier fetches on demand. The experiment sets `push = false` at the start of
`Upstream::update`. The load is the same, on a later build, again in alternating runs without a violation.

| Node uplink | Pushed | Pulled |
| --- | --- | --- |
| 2,000 Mbit/s | 77, 67, 63 | 85, 72, 81 |
| 200 Mbit/s | 172, 242, 293 | 254, 184, 354 |

Pulling costs about one round trip on the fast link. On the slow one the runs vary more than the options do. It remains the
fallback when a push is missing.

## The second attempt

On 60 virtual machines with a 25 ms round trip and 0.1% loss, the segment delay was 183 ms at the median and 475 at p99. The first
experiment had added its round trip to messages inside the nodes, so it had no handshake, slow start or loss, which is where chunks
gain most. c171133 builds it again, and answers the three objections:

| Objection | Answer |
| --- | --- |
| Ten times the pushes | Chunks go once 16 KiB are new, about TCP's initial window. A segment below that is still one message. At full bitrate, CPU outside encoders and viewers rose from 0.97-1.00 to 1.01-1.03 cores for 12 nodes |
| A buffer per rendition | One, of at most 8 MiB. A replica needs none: it reads its log. The 12 nodes grew from 1,051-1,126 MiB to 1,157-1,238 |
| A wrong prefix after a change of source | Each chunk names its offset, and only committed chunks are sent, which are the same at every source. A new source starts at offset 0, and the receiver appends what it lacks. After a gap it fetches the whole segment, without a `digest_mismatch` |

Chunks have no queue. The sender's pacing orders transfers by size, so a small last push would overtake its own chunks. A chunk
therefore goes at once or not at all, and its bytes then join the next one. Under overload this degrades to whole segments.

A subscriber opts in, so versions can mix. `rolling_restart` with a 3 Mbit/s ladder started on 24d3b31 and restarted each node into the
new build: no violation and no `digest_mismatch`. The digest would hide a wrong assembly as a mere refetch, so the simulator now fails on
that event. It draws thresholds down to 1 byte, and 3,000 seeds pass.

Each row alternates the builds. Figures are median / p99 of segment delay in ms. [segment-delay.md](segment-delay.md) has the setups.

| Setup | Saved segments | Chunks ahead |
| --- | --- | --- |
| Loopback, tmpfs, shared machine | 17 / 50, 19 / 42, 16 / 38 | 12 / 40, 12 / 40, 13 / 33 |
| Loopback, disk, a guest of its own | 24 / 50, 23 / 51, 28 / 69 (30 CPU s withheld) | 17 / 34, 34 / 101 (96 s withheld), 16 / 33 |
| Its relay stage | 6 / 33, 6 / 34, 5 / 52 | 2 / 9, 6 / 37, 2 / 8 |
| 50 ms emulated inside the nodes | 170 / 205, 180 / 224, 162 / 218 | 173 / 230, 160 / 218, 163 / 211 |
| 25 ms and 0.1% loss on a tun device | 179 / 546, 190 / 593, 179 / 558 | 188 / 386, 180 / 380, 179 / 355 |
| Virtual machines, 22 ms and 0.1% loss | 156 / 408, 158 / 419, 159 / 417 | 154 / 282, 160 / 299, 159 / 294 |
| The same, until the viewer's node has it | 117 / 275, 118 / 266, 119 / 280 | 108 / 143, 111 / 153, 108 / 143 |
| The same, first segments only: median | 218, 241, 261 | 109, 117, 114 |

**A wrong guess:** the median would fall by a transfer per hop. On the slow networks it does not move. The small notice always ran ahead of the segment,
so the viewer's playlist and request, one round trip, had hidden the transfer. The gain is in the tail: a first segment no longer waits for a
TLS handshake and slow start at each hop, and a lost packet is repaired before the segment ends. The emulation inside the nodes shows no gain at all.

What it costs elsewhere, on the shared machine:

| Scenario | Saved segments | Chunks ahead |
| --- | --- | --- |
| `failover_worst_phase`, median / maximum, each pair run at the same time | 665 / 788, 665 / 824, 671 / 768 | 664 / 807, 674 / 823, 664 / 749 |
| Its slowest deliveries | 47, 50, 53 | 59, 85, 94 |
| `full_bitrate_overload`, one run: delay; rebuffering; watched | 151 / 378; 1.35%; 44.4% | 106 / 397; 1.35%; 44.2% |
| `uplink_cabinet_loss`, one run: delay; worst failover | 155 / 504; 514 | 136 / 499; 622 |

The slow deliveries belong to two losses, at which hops inside a cabinet were slow too. That suggests a lack of CPU, but it is not proven.
The last two rows also had the shorter retransmission timeout. No run had a violation.

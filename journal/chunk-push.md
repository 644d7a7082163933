# Pushing chunks ahead, or only saved segments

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

Chunks ahead won every pair, by 13 to 29 ms on the fast link. The product still sends saved segments:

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

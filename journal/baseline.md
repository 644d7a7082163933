# Baseline

The tag `baseline` is commit `77476c6`, the first that does the whole job. Later versions are measured against it.
The figures below are from its `vmesh` and `vmesh-bench`, on a 32-core AMD EPYC VM that other work shared
(load average 24 to 32). Each is one run.

## Soak

`vmesh-bench run scenarios/soak.json`: 12 nodes, 8 channels at 6 Mbit/s with the default encoder cost, 100
viewers, 720 s. The data directories were on tmpfs, so the delay includes no real sync.

| Measure | Result |
| --- | --- |
| Violations; moves; refusals; rebuffering | 0 each, over 11,520 recomputed segments |
| Steady delay, p99 | 46 ms |
| Segment 0 of one 720p rendition, at all 12 nodes | The same SHA-256 at 12 s and 605 s; 410 at 640 s and 700 s |
| Peak RSS of each node, MiB, at 699 s | 161, 113, 122, 164, 157, 161, 126, 183, 160, 148, 165, 146 |

| Time | Anonymous memory of all nodes | Descriptors | Disk |
| --- | --- | --- | --- |
| 162 s | 1,362 MiB | 764 | 5,422 MiB |
| 359 s | 1,378 MiB | 762 | 11,912 MiB |
| 600 s | 1,405 MiB | 762 | 19,712 MiB |
| 656 s | 1,431 MiB | 764 | 20,515 MiB |
| 713 s | 1,530 MiB | 763 | 20,406 MiB |

Memory rose by 8.9% from 600 s to the end, in steps on a few nodes, while the highest peak stayed at 183 MiB. That
looks like the allocator's high-water marks; a longer run has to confirm it.

This was the third attempt. The first used the real disk while a dozen other clusters saturated it, and was stopped:
one node had then reached 1,206 MiB. In the second, seven other clusters started at the same moment, the encoders
starved, and renditions were shed in the first 20 s. Its memory peaked at 255 MiB, and had not grown after 600 s.

## Failover at full bitrate

`vmesh-bench run scenarios/full_bitrate_failover.json`: 4 such channels, a 10 ms round trip, 100 viewers, the real
disk, five silent cabinet losses. There was no surge, and five losses are fewer than the 20 of the main number.

| Measure | Result |
| --- | --- |
| Violations | 0 |
| Failover delay, p99 | 702 ms |
| Longest wait for the live edge | 2.62 s |
| Steady delay, p99 | 115 ms |

## Conformance on VMs

The black-box conformance client ran on ten 8-core VMs, with code equivalent to that commit's parent: three runs of
each of the ten cases, 3 channels, a 600 kbit/s source, the default encoder cost. There were 0 violations. The largest
delay was 0.94 s, and 0.038 to 0.050 s without a fault.

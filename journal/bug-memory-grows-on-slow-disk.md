# Memory rose in the soak, and on a saturated disk

**Open, without a test in CI.** Seen by models that ran the soak: memory rose by [8.2%](release-checks.md), against a limit of 10%, and one node reached [1,206 MiB](baseline.md) while other clusters saturated its disk.

```sh
build/vmesh-bench run scenarios/soak.json --out /tmp/soak   # 12 minutes and 21 GB of disk
```

**Growth without a bound did not reproduce in a small run.** Three nodes with `cache_mib=8` carried one synthetic channel of 12 Mbit/s, and `POST /v1/faults` then limited `disk.iops` for 64 s. One run each:

| Limit | Anonymous memory, MiB, every 8 s |
| --- | --- |
| 1 IOPS on one node | That node: 14, 56, 94, 146, 199, 182, 182, 206, 206. The others stayed under 20, and acknowledgements kept pace |
| 3 IOPS on all nodes | The largest: 14, 41, 65, 70, 70, 125, 125, 125, 125. The publisher got `unavailable` |

**Likely cause, by reading.** Up to 512 MiB may wait for the disk in `SegmentStore`, and 256 MiB in `WriteAheadLog`, before they report `disk_slow`. With the default cache of 256 MiB, that is most of the 1,206.
The soak's rise is unexplained. No script was added, since these runs are too short to show a miss of P22.

# Large scenarios miss their limits on a short or saturated CPU

**Open, without a test in CI.** Seen by models that ran the scenarios. Their results depend on the host's speed and steal time, so no small script shows them reliably. None was repeated for this entry.

| What showed | `build/vmesh-bench run scenarios/NAME.json --out /tmp/run`, with NAME |
| --- | --- |
| A segment delay p99 of 505 to 755 ms, against a limit of 500 ([runs](release-checks.md)) | `cpu_overload` |
| Stalls and lease moves ([runs](processing-delay.md)) | `small_disks` with 0.15 cores per node; `cluster_power_loss` under `taskset` on three cores |
| Two lease moves in one run on a busy host, after [a real queue was taken for jitter](bug-jitter-in-surge-sheds-renditions.md) | `uplink_below_setting`. `history/known_slow_uplink_surge` is a related script |
| A collapse without recovery, in one run on a saturated host: 120 nodes with 0.5 cores, 150 channels and 11,500 viewers, who got 3% of their watch time. Only 2% were refused, and no byte was wrong | No file in `scenarios/` has that load. `history/known_cpu_saturation` is the nearest small case |

**Cause.** Not established. [The entry on saturation](bug-known-cpu-saturation.md) has the related fixes and failed attempts.

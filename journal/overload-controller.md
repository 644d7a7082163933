# One overload controller

## Problem

Release 0.2.0 compared egress with the configured `uplink_mbps`, and nothing else. Reproduced with `vmesh-bench`, on loopback:

| Case | 0.2.0 |
| --- | --- |
| `uplink_below_setting`: 60 Mbit/s links, the default setting | 31 to 55% rebuffering, 5 to 12 moves of one rendition, no join refused |
| `cpu_quota_surge`, 13,500 viewers | 21 to 28% rebuffering, about 50,000 joins without an answer |

By reading, a refused join also counted as five times its bitrate, so joins alone could withdraw renditions. That case has a unit test, and no run with real processes.

## Design

`LoadMonitor` has the triggers and `OverloadController` the actions. For a queue that works whenever it has work, the busy share of time is load over capacity, whatever
the bottleneck. So one utilization covers the pacer, the threads and a quota, and egress divided by it is the capacity that prices a join. The thresholds and `LoadShedder` stayed.
`CongestionBackoff` also stayed: it times this node's retries to others, and shares no input with this.

Counting a whole thread's busy time was rejected on paper: a flood of joins would then withdraw renditions. Only playing connections count.

## The uplink's rate

The signal is the lowest queueing delay among peers with a new round trip sample. Each row is one run of `uplink_below_setting` on three cores of a shared machine. The transport
changed between some rows, so they do not isolate the changes.

| Limiter | Violations | Rebuffering | What the trace showed |
| --- | --- | --- | --- |
| Bound the rate by bytes over the time with a queue; times 0.85 per sample above 75 ms | 46 | 17% | 7 s to converge, since TCP keeps the queue short and the bound loose. It then swung between 33 and 104 Mbit/s |
| The episode's mean rate from its second sample, at 50 ms; slower probing | 116; 38 | 12%; 2.4% | 53 to 82 Mbit/s, but leases moved. The transport slows down at 20 ms, so replication yielded to viewers |
| 20 ms after a first decrease; probing slows with each decrease | 2 | 4.5% | |
| Control: the correct `uplink_mbps` | 0 | 1.0% | |

**Wrong guess:** that `queue_delay` would do. It includes the send queue, which is long on every link after an outage. The limiter reads only the network's part.
A unit test then found that a limit just below the rate drains a long queue for many seconds; it now falls until the delay shrinks by a tenth per sample.

## Refused joins

Removing them from the demand altogether was wrong twice:

| Rule | `overload_cabinet_loss`, rebuffering | `full_bitrate_overload` |
| --- | --- | --- |
| 0.2.0 | 0.47% | No violation |
| Refusals count for nothing | 5.9%: renditions returned in a dip, just before the loss | P9 of 4.10 s: the source stayed until the 8 s average rose |
| No rendition returns while joins are refused | 0 | P9 of 4.01 s |
| And a refusal at over 85% of real load withdraws at once | | No P9 |

Reservations of admitted joins are scaled by the share of joins that start. In the unit test, a flood of 500 joins a second stops causing refusals after about 6 s.

## CPU

On a quota, priorities are useless: viewer threads use it up, and the protocol thread stops with them. `CpuLimiter` reads that thread's run queue wait, and `CpuPacer` sleeps the viewer threads.

`cpu_quota_surge`, three runs each on a 32-vCPU guest, old and new at the same time on separate cores. The new build also has the new transport, which takes more of the quota.

| Offered | 0.2.0: playing; rebuffering | New: playing; rebuffering |
| --- | --- | --- |
| 4,500 | 4,520; 0 | 3,132 to 3,321; 0 |
| 9,000 | 4,698 to 5,706; 7.6 to 10.9% | 2,234 to 2,356; 0.35 to 0.52% |
| 13,500 | 2,839 to 4,220; 21 to 28% | 1,758 to 1,990; 3.1 to 4.9% |

**Admitted viewers are safer, but goodput is much lower.** Part of that is bitrate: 0.2.0's viewers played 50% of their preferred one, and the new build's 66 to 78%. Three changes followed,
and were measured only in single runs with 7,000 viewers on 0.3 cores, on a machine at a load average of 40 to 90:

| Variant | Playing at the end | Rebuffering | Joins timed out | Most moves of a rendition |
| --- | --- | --- | --- | --- |
| 0.2.0 | 5,513 | 9.1% | 1,129 | 1 |
| Refusals withdraw; a gentler CPU limit | 2,526 | 7.1% | 19,172 | 0 |
| The same without the CPU limit | 4,538 | 0.16% | 379 | 5 |
| With the limit, admitting up to 125% as on an uplink | 0 | 47% | 32,224 | 0 |
| **With the limit, and the newest handshake first after 1 s** | 4,945 | 2.3% | 5,452 | 0 |
| The same without the CPU limit | 3,483 | 23% | 6,017 | 16 |

The second and third rows used the same CPU time for viewers, so the loss was waste. Handshakes ran in order of arrival up to a backlog of 256, which on a slow thread is longer than the
client's timeout. Without the CPU limit the result depends on the run, and leases move in both; on 0.2 cores, 11 to 27 times per rendition in 18 of 18 runs. So the limit stays.

## Final build

Three runs each on a 32-vCPU guest whose host withheld 14 to 123 CPU seconds per round. 0.2.0's figures above are from a quieter guest.

| Scenario | Playing at the end | Rebuffering | Violations |
| --- | --- | --- | --- |
| `cpu_quota_surge`, 4,500 | 3,553 to 3,880 | 0 | P10, P15; no move |
| 9,000 | 3,299 to 3,626 | 1.6 to 4.1% | The same |
| 13,500 | 2,021 to 2,629 | 9 to 16% | The same |
| `uplink_below_setting` | 331 to 370 | 0.06 to 0.50% | 1, 1, 0 (P9) |
| `uplink_overload` | 2,206 to 2,253 | 0 | 0, 0, 1 (P24) |
| `full_bitrate_overload` | 1,060 to 1,079 | 1.1 to 1.3% | 0, 1 (P13), 0 |
| `overload_cabinet_loss` | 2,078 to 2,134 | 0.14 to 0.29% | 0 |
| `uplink_cabinet_loss` | 550 | 0 | 0 |

**Missed:** rebuffering under 1% from twice the CPU capacity on, and 0.2.0's goodput under a quota. On a shared machine, one run each of `uplink_overload` and
`uplink_below_setting` had 5 violations. An earlier build collapsed in `overload_cabinet_loss` on two cores, three times, and once in `full_bitrate_overload`. None had a control with
the new transport alone, so the causes are not established.

## Open

- Past the handshake rate, joins time out, and so do admitted viewers that change node. `Retry-After` grows up to tenfold, which was not measured by itself.
- The CPU limit protects the protocol thread, and the encoders only as a side effect.
- Relays' pushes are still paced by `uplink_mbps`, and placement does not move viewers off relays in small cabinets.

# One overload controller

## Problem

Release 0.2.0 compared egress with the configured `uplink_mbps`, and nothing else. Reproduced with `vmesh-bench`, on loopback:

| Case | 0.2.0 |
| --- | --- |
| `uplink_below_setting`: 60 Mbit/s links, the default setting | 31 to 55% rebuffering, 5 to 12 moves of one rendition, no join refused |
| `cpu_quota_surge`, 13,500 viewers | 21 to 28% rebuffering, about 50,000 joins without an answer |

A refused join also counted as five times its bitrate, so joins alone could withdraw renditions.

## Design

`LoadMonitor` has the trigger and `OverloadController` the actions. For a queue that works whenever it has work, the busy share of time is load over capacity, whatever
the bottleneck. So one utilization covers the pacer, the threads and a quota. Only playing connections count, or a flood of joins would withdraw renditions.

The [first version](#the-first-version) kept 0.2.0's `LoadShedder`, and rebuffered 9 to 16% at 13,500 viewers under a quota. The second replaces it.
**No figures exist for what each of these changes gains alone.**

| Change | Reason | Test |
| --- | --- | --- |
| On the CPU, refuse joins before withdrawing | A withdrawal makes viewers reconnect | `OverloadControllerTest`, on a queueing model |
| `Retry-After` from a schedule | Retries take 10% of the viewer threads, however many wait | `LengthensRetryAfterWithTheNumberOfWaitingViewers` |
| Full at 72 to 85% | Room for the largest cabinet's viewers | `KeepsViewersPlayingAtAnyOfferedLoadThroughCabinetLoss` |
| Joins count with the share that starts playing | Joins that fetch nothing are no demand | `test_joins_that_fetch_nothing_withdraw_no_rendition`: real processes, 300 connections |
| The least loaded candidate takes a join when all are busy | Relays refused while the fleet had room | `PrefersLessLoadedNodeWhenAllAreBusy`; `uneven_cabinets` |
| No parts from 70% of the CPU, or with any other action | A threshold of 88% came after refusals at 72% | `CpuOverloadGivesJoinsWholeSegmentsBeforeItRefusesAny` |
| `CpuLimiter` reads the delay of messages, not the run queue | It tolerates one period of a quota | `CpuLimiterTest` |
| Handshakes get as much time as segments, until those are overdue | Admitted viewers need them after a cabinet loss | None |

The checker's P15 now also excuses a refusal once nodes have used 70% of `node_cores`; it had no notion of viewers' CPU. Nobody else has reviewed that. The measure includes waste,
and its total sometimes drops for a sample without a fault, so that the rebound can excuse a refusal wrongly.

## Goodput

Commit 1ffd122 and 0.2.0 alternately, with the same generator, on 8-core AMD EPYC VMs. **One run each, not three.** The uplink series shared its VM with other scenarios.
*Playing* is the mean of the surge's last 10 s, as in `tools/plot_goodput.py`. Capacity is taken as 300 and 9,000 viewers. *Bitrate* is the share of the preferred one.

```mermaid
xychart-beta
  title "uplink_below_setting: now (line), 0.2.0 (bars)"
  x-axis "viewers offered" [300, 600, 900, 1500]
  y-axis "viewers playing" 0 --> 300
  bar [242, 269, 171, 102]
  line [286, 276, 272, 294]
```

| Offered | Rebuffering; moves | Violations | 0.2.0: rebuffering; moves | Violations |
| --- | --- | --- | --- | --- |
| 300 | 0.17%; 0 | 0 | 21%; 30 | 167 |
| 600 | 0.21%; 0 | P9 of 4.25 s, after the surge | 48%; 28 | 84 |
| 900 | 0.10%; 0 | 0 | 61%; 33 | 202 |
| 1,500 | 0.73%; 1 | P9 of 4.51 s, two P13 and P24, first at the surge's start | 71%; 34 | 148 |

```mermaid
xychart-beta
  title "cpu_quota_surge: now (line), 0.2.0 (bars)"
  x-axis "viewers offered" [9000, 18000, 27000, 45000]
  y-axis "viewers playing" 0 --> 9000
  bar [8515, 8932, 7709, 680]
  line [6864, 5674, 4490, 3140]
```

| Offered | Rebuffering | Bitrate | Joins over 2 s | 0.2.0: rebuffering | Bitrate | Joins over 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| 9,000 | 0 | 67% | 824 | 1.5% | 48% | 2,862 |
| 18,000 | 0 | 71% | 2,463 | 4.8% | 48% | 61,016 |
| 27,000 | 0 | 63% | 46,435 | 6.2% | 49% | 151,910 |
| 45,000 | 4.4% | 60% | 266,018 | 41% | 59% | 326,286 |

No lease moved in either version. The new one violates only P10, except at 45,000: P3, and P9 with 24 s. Before its rebase, the branch had 4,968 and 7,252 playing of 9,000,
and 5,339 of 18,000, with under 0.01% rebuffering. Beside it 0.2.0 had 9,006 at 0.8%, and 8,474 at 2.7%.

**Roofline.** The quotas total 1.6 cores, and the nodes use 0.56 without the surge. At 2,195 handshakes a second per core, the four arrival rates take 0.2, 0.4, 0.6 and 1.0
of the remaining 1.04 cores. So handshakes bind at 45,000. They do not explain the lower goodput at 9,000. There viewers keep a third more bitrate, and the audience was still
growing when the surge ended, while refused viewers waited out `Retry-After`.

## Other scenarios

The last figure of a row is of 1ffd122, and earlier ones are of the branch before its rebase.

| Scenario | Rebuffering, % | Result |
| --- | --- | --- |
| `uplink_overload` | 0; 0 | Passes |
| `overload_cabinet_loss` | 0.70; 0; 0 | Passes |
| `full_bitrate_overload` | 1.6; 1.6 | Passes, but above 1%. Its viewers include some that cannot step down |
| `uneven_cabinets`, `uplink_cabinet_loss`, `reload_burst` | 0; 0 | Pass, with no refusal |
| `failover` | 0 | Passes, with no refusal |
| `uplink_below_setting` | 0.03; 0.04; 0.11 | P9 of 4.43 s; passes; passes. 0.2.0: 34%, 50 moves |
| `cpu_quota_cabinet_loss` | 1.14; 0.92 | **Fails** P10, and P3 or P9; 7,049 and 7,235 play. 0.2.0 serves about 9,000: it fails at 2.1%, and passes at 0.38% |
| `cpu_quota_surge` at 1/50 of the bitrate, 1,350 joins a second | 0 | Passes with no refusal, so handshakes did not bind. 0.2.0: 52 late joins |
| `cpu_quota_surge`, three nodes with one viewer thread and no quota, 40,000 | 0 | **Fails** P9, P10 and P15; 7,948 play. The checker knows no CPU capacity without a quota |
| `large_cabinet_overload` | 41; 49 | **Fails** P3, P9, P10, P13 and P24, with 1 and 2 moves. 0.2.0: 52% and 17 moves, but no late join |
| `surge` | 56; 47 | **Collapses** after 47,000 and 60,000 of 93,400 viewers, with 31 and 10 moves and 3% refused |

## Open

- `surge` puts 18 nodes and 12 generator processes on 8 cores, which may be the cause. There is no run of 0.2.0 or on a larger host, so a regression is not excluded.
- In the first `large_cabinet_overload`, 13,677 segment requests got 503 `unavailable`, while sampled nodes were often below 75%. A guess: an edge that is not supplied sends little,
  looks idle and admits more. Utilization ignores the wait for the upstream.
- On the CPU, refused joins never cause a withdrawal, so bitrate wins over audience.
- Relays' pushes are still paced by `uplink_mbps`.
- Unthrottled CPU and handshakes have one load each, and the two series have no cabinet loss.

## The first version

### The uplink's rate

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

### Refused joins

Removing them from the demand altogether was wrong twice:

| Rule | `overload_cabinet_loss`, rebuffering | `full_bitrate_overload` |
| --- | --- | --- |
| 0.2.0 | 0.47% | No violation |
| Refusals count for nothing | 5.9%: renditions returned in a dip, just before the loss | P9 of 4.10 s: the source stayed until the 8 s average rose |
| No rendition returns while joins are refused | 0 | P9 of 4.01 s |
| And a refusal at over 85% of real load withdraws at once | | No P9 |

Reservations of admitted joins are scaled by the share of joins that start. In the unit test, a flood of 500 joins a second stops causing refusals after about 6 s.

### CPU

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

### Its results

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

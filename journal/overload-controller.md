# One overload controller

## Problem

Release 0.2.0 compared egress with the configured `uplink_mbps`, and nothing else. Reproduced with `vmesh-bench`, on loopback:

| Case | 0.2.0 |
| --- | --- |
| `uplink_below_setting`: 60 Mbit/s links, the default setting | 31 to 55% rebuffering, 5 to 12 moves of one rendition, no join refused |
| `cpu_quota_surge`, 13,500 viewers | 21 to 28% rebuffering, about 50,000 joins without an answer |

A refused join also counted as five times its bitrate, so joins alone could withdraw renditions.

## The fourth version

### Late joins were a share, not a cost

Counters in each viewer thread showed 160 ms of CPU a second under the quota, of which joins got 60, at 0.45 ms each. What did not fit timed out, got no `Retry-After`, and returned after 3 s.
At five times the load a thread then accepted and closed up to 2,300 dead connections a second, in some seconds with no handshake at all. Segments had the rest of the time, at bitrates that their viewers could have lowered.

**Wrong guess** of the third version: that a full audience and an answer to every join exclude each other from 500 joins a second. They do only at the same instant, and a surge's joins come before its audience.

`cpu_quota_surge` with 27,000 offered and `duration_s=48`, one run each on five cores of a shared guest. The first row ran earlier, and the others at the same time.

| Change, alone | Playing | Late joins | |
| --- | --- | --- | --- |
| None, twice | 6,874; 5,924 | 48,475; 90,626 | The first on ten cores |
| **Joins get 80% instead of 50% until a segment is overdue** | 8,010 | 1 | |
| **No ticket while short of CPU** | 7,911 | 14,908 | The generator never resumes a session, so this favours the change |
| 100 ms of credit instead of 25 | 7,092 | 48,757 | Not kept |
| All three, and admission leaves room for the measured handshakes | 6,736 | 0 | Not kept: fewer play, and at 36,000 it left as many joins late (26,814 against 27,410) |

Keeping the 80% until a wait of 3 or 3.5 s gained nothing at 27,000, and rebuffered up to 0.95% at 45,000.
In three simultaneous pairs of `cpu_quota_cabinet_loss`, ended at 96 s, late joins went from 2,059, 836 and 328 to 1,680, 323 and 303, counting those at the lost cabinet. Rebuffering went from 1.2, 1.0 and 1.3% to 1.3, 0.9 and 0.5%.
In the timeline that I read, nearly all of it came 7 to 11 s after the loss, which fits the 9 s for which the lost cabinet's viewers wait on a blocking reload.

[The final series](../docs/performance.md#past-capacity) ran three lanes of ten cores, each alternating with 0.2.0. Earlier, on four or five cores of a busier host, the same code had 780 late joins at 9,000 offered, and 331 to 3,486 at 18,000.

### A queue that the links forgot

An [independent check](promise-check.md) gave the viewers a round trip of 30 ms too, which none of our uplink scenarios does. Their TCP then fills the queue gradually, and a link adds any delay that lasts 2 s to its base.
A trace showed round trips of 96 to 108 ms with a queue estimate of 0. In one run the nodes refused one join of 667.

Four nodes at 40 Mbit/s by `tc`, with default settings, 30 players and then 600:

| Build | Joins admitted | Lowest share of the peak playing | Longest wait for a segment |
| --- | --- | --- | --- |
| Third version | 320 to 399 | 74, 88, 75% | 5.8 s |
| Admission counts egress to peers as fixed | 664, 280 | 82, 90% | 28 s |
| And admits up to 100% instead of 125% (not kept) | 363, 666 | 80, 55% | 40 s |
| **The second row, and a base that rises only after 2 s of decreases** | 271, 292, 271, 291 | 90, 95, 97, 98% | 5.5, 3.8, 3.9, 4.2 s |

**Wrong guess:** that admission was at fault. The second row corrects its arithmetic, but has no measured gain. A minimum over a fixed window was rejected on paper: after a change of route,
the limit would fall to its floor for the whole window. P9 is still missed in two runs of four. The independent check's runs of this build were worse: 88 and 95%, and 51 to 94% on a saturated host.

**Open: jitter passes for a queue,** in this version and the third. The limit then falls although that removes no delay, and eight recent decreases make its return slow. `is_delay_external` now detects that case, but only moves the base.
The next step is to undo the episode's decreases there, and to raise the threshold to the delay that remained. It needs a deep real queue as its control, which also outlasts 2 s.

## The third version

It changes the [second](#the-second-version) in the three places below. All runs had nine cores of a shared 32-vCPU guest. **Its speed varied by a factor of 1.5 within minutes:**
one binary of the second version had 6,481, 3,540, 3,932 and 4,204 playing at 27,000 offered. Compare only neighbouring rows; most are one run.

### A large cabinet

The host is one cause: the scenario takes all nine cores, and 20 nodes with as many viewers each still take seven. But that smaller run showed a defect too.

A withdrawal answers 503, so its viewer moves to its backup, which is in another cabinet. It moves back only when it tries the withdrawn rendition again, after three fast
fetches. A slow node therefore collects viewers and never loses them. One of the 12 small nodes had 1,870 connections and a queue of 22 s, while a node of the large cabinet had 130,
looked idle and admitted more. The small cabinets also hold most replicas, which would explain the segments that were `unavailable`.
**Wrong guess** of the second version: that utilization had to include the wait for the upstream.

Now a saturated node with nothing left to withdraw refuses the first playlist request of a connection that has not joined there. A viewer that joins again goes to the least loaded candidate.
The two were not measured apart. Backups inside a cabinet that has most nodes were considered, but would cost its viewers their redundancy.

| `large_cabinet_overload` | Playing | Rebuffering | Moves | Violations |
| --- | --- | --- | --- | --- |
| Second version | 7,556; 7,154 | 50%; 52% | 5; 4 | 862; 293 |
| Third | 13,436 | 1.9% | 0 | 270: late joins (P10), and four of P13 |
| Second, with `topology.cabinets=[14,2,2,2]` and 9,230 viewers | 6,599 | 2.1% | 0 | 0 |
| Third, likewise, in an intermediate build | 6,390 | 0 | 0 | 0 |

### A CPU quota

**Where the quota goes.** At 27,000 offered, viewer threads had 75% of a node's time and the protocol thread 18%. In the ramp, handshakes were 46% of the viewer threads and segments 33%.
No function of a handshake stood out: key generation was 13% of it and the signature 15%. Loopback delivery to the client, which the kernel charges to the sender, was 18% of the threads.

| Roofline, from the nodes' counters | Fast host | Slow host |
| --- | --- | --- |
| A join, admitted or refused | 0.43 ms | 0.65 to 0.7 ms |
| A viewer-second | About 78 µs per Mbit/s at the preferred bitrates | 85 µs, plus 54 µs per Mbit/s |
| Joins a second that take all 1.25 cores of the viewer threads | 2,900 | 1,800 |
| Viewers at 750 kbit/s in 72% of those cores | | 7,200 |

So on the slow host the four arrival rates take 25, 50, 75 and 125% of the viewer threads, and **a full audience and an answer to every join exclude each other from about 500 joins a second.**
The one lever left was the bitrate. A withdrawal is a poor way to lower it: its viewers reconnect about every 6 s, which costs about 60 µs a second, more than the step from 1.5 Mbit/s frees.

| Variant | Offered | Playing | Rebuffering | Late joins | What it showed |
| --- | --- | --- | --- | --- | --- |
| Second version, on 0.24 cores | 13,500 | 2,933 | 0.01% | 17,313 | |
| Utilization without handshakes | 13,500 | 2,149 | 34% | 50,019 | Playing viewers got 45% of a thread with a queue of 20 s: the quota ends each time slice early, so slices of 1 and 4 ms are equal |
| And the uplink's rules unchanged | 13,500 | 3,069 | 22% | 51,968 | The same |
| A balance that holds joins to 25% | 13,500 | 1,521 | 1.2% | 102,225 | Accepts outran closes, and no join finished. The host was saturated |
| Second version, on 0.4 cores | 27,000 | 4,204 | 0.33% | 71,982 | |
| Joins at 25%, and a listen backlog of 100 ms, so that the kernel drops the excess | 27,000 | 5,035 | 0 | 177,431 | A repeated SYN arrives just before its client's timeout, and nobody gets `Retry-After` |
| The same with 50% until a segment has waited 1 s | 27,000 | 5,306 | 0 | 146,910 | |
| And small segments first, with admission by the load at the lowest rendition | 18,000 | 6,596 | 0 | 93,751 | The bitrate falls to 47% with no withdrawal |
| **The same with the newest handshake first, and the full backlog** | 18,000 | 6,373 | 0.01% | 25,265 | The short backlog was removed without a commit |

- **The load at the lowest rendition** was first taken as proportional to bytes. That overfilled nodes: the model's cabinet loss failed, and the real one rebuffered 1.5%. With 1.5 Mbit/s for a viewer's
  requests it was 0.9%, and 5,606 played instead of 6,243.
- **Withdrawal on the CPU** first needed a wait of 4 s. The model showed that viewers which cannot adapt never cause one, since each has one request outstanding. It now needs 6 s of saturation.
- Giving joins half of the thread until a wait of 3.5 s, or admitting up to 105%, left as many late joins in `cpu_quota_cabinet_loss`: 1,759 and 1,887. The second version had 556 beside them,
  with 4,782 playing against 5,521 and 5,334, and 3.2% rebuffering against 1.9 and 1.5%.

The final series ran the three versions in turn, once each, with `duration_s=48`, while the host was slow. Cells are viewers playing; rebuffering; late joins.

| Offered | Third version | Second | 0.2.0 |
| --- | --- | --- | --- |
| 9,000 | 5,631; 0; 382 | 5,674; 0; 1,230 | 6,387; 5.7%; 7,752 |
| 18,000 | 4,573; 0; 43,532 | 3,969; 0; 17,589 | 6,776; 3.9%; 83,411 |
| 27,000 | 3,676; 0; 173,705 | 3,399; 0; 99,459 | 4,775; 9.3%; 180,424 |
| 45,000 | 3,137; 0; 354,779 | 1,143; 24%; 286,272 | 204; 42%; 336,302 |

**The goal is missed.** Admitted viewers are now safe at every load, and only P10 is violated. But the audience at five times is 56% of that at one time, and nothing is gained at one time.
From twice the capacity on, more joins are late than before. At 45,000 only 7% of the sessions got a refusal, against 30%; the likely cause is that accepting and closing the connections of clients
that time out fills the joins' share. Viewers still play 64 to 69% of their bitrate. Cheaper handshakes, or TLS ended elsewhere, are the next step.

### An uplink below its setting

The pauses come in the first 4 s of a surge. Its first viewers fill the kernel's buffers before any limit exists. To drain them the limit fell from 58 to 38 Mbit/s, and stayed there for over 4 s.
Each row is the first 26 s at 1,200 or 1,500 viewers, with four to six runs at a time.

| Variant | Runs | With a P9 violation | With a move | Rebuffering, % |
| --- | --- | --- | --- | --- |
| Second version | 3 | 1 | 0 | 0.7 to 4.9 |
| The forecast of joins is a bitrate, which counts against the limit once that is known | 6 | 4 | 1 | 0.4 to 3.4 |
| And successive decreases count as one, so probing is faster (rejected) | 6 | 4 | 5 | 1.0 to 20 |
| The second row, and a capacity of at most the limit | 3 | 1 | 1 | 0.05 to 2.4 |
| And relays paced by the limit (not kept) | 3 | 1 | 0 | 0.2 to 1.0 |
| And utilization from the present limit (not kept: one P15) | 3 | 1 | 0 | 0.04 to 0.4 |
| **The fourth row, and a return to 90% of the carried rate after the drain** | 8 | 1 | 1 | 0.01 to 0.5 |

Whole runs of the last row at 300, 600, 900 and 1,500 viewers had 269, 293, 300 and 298 playing, at most 0.03% rebuffering, and no P9. The last had two P13 and one move, all within 4 s of the surge's start.

### Open

- Before its first queue a node has no limit, so a surge can still delay an acknowledgement or move a lease once. An initial limit that rises with use might prevent that.
- A round trip includes the peer's queue. One node took its peers' queues for its own, and set 9 Mbit/s on a link of 60.
- Relays' pushes are still paced by `uplink_mbps`.
- `surge` was not run again. Unthrottled CPU has no run of this version.
- A node now admits viewers that cannot adapt until it is saturated, and may then withdraw their rendition, as on an uplink.

## The second version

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

The checker's P15 also excuses a refusal once nodes have used 70% of `node_cores`, [up to a bound](test-review.md); it had no notion of viewers' CPU.

### Goodput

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

### Other scenarios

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

`surge` put 18 nodes and 12 generator processes on 8 cores, which may be the cause. Unthrottled CPU and handshakes have one load each, and the two series have no cabinet loss.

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

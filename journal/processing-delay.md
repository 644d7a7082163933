# Processing delay in the link estimate

## Problem

At a CPU quota, reliable messages wait in a node's inbox while its heartbeats and transport acknowledgements are on time. Each timeout took that
wait for a loss or a failure, and the retries and takeovers kept the nodes overloaded. Backing off each retry separately left 7 to 14% rebuffering
([move-policy.md](move-policy.md#nodes-at-their-cpu-quota)).

## Decision

Since fbcc879, each process measures the wait from a message's arrival to the protocol thread, and reports it in its acknowledgements. It is a peak with a half-life of 500 ms,
which bridges the periods of a quota, and at most 3 s; `link::Inbox` drops older messages. `LinkEstimate::processing_delay` is the sum for both ends.
Leases, the progress timeout, the lag budget and retries add it, and comparisons of links exclude it. A node with a backlog ticks less often and offers no cores. `CongestionBackoff` is deleted.

**An estimate changes between two reads** (df0315e). `get_quorum_delay` read each twice, and it grew in between while a queue waited. No replica was then within its own delay,
so the result was `Duration::max()`, which overflowed. It now reads each once.

## Results

One 8-core VM ran up to four scenarios at a time, with `vmesh-bench run scenarios/NAME.json [--set topology.node_cores=N]`. There were three builds:

- **Base** has both commits above, and precedes frame batches (55d048c) and the overload controller (1ffd122).
- **Shedding** is an experiment on Base, and is not in the release. The CPU governor pauses encoders when the processing delay stays above a third of the lease for 750 ms,
  a backlog lengthens the transport's delivery slice from 1 to 50 ms, and two timeouts of a join derive from the link. The three were not measured separately.
- **df8359f** is the release's code, with frame batches and the overload controller.

| Scenario, one run each | Shedding | df8359f |
| --- | --- | --- |
| `small_disks` | Passes | Passes |
| `rolling_restart` at 0.25 cores | Passes | Passes |
| `cpu_overload` | Passes; steady delay p99 268 ms | **Fails**: 856 ms, limit 500; no violation. Cause not established |
| `grey_failures`, `link_flap`, `surge_flap`, `rolling_restart`, `reference_network_outages` | Pass | Not run |

`small_disks` used to fail [three runs in eight](reference-network.md#a-regression-at-a-cpu-quota), so two passes are weak evidence. At 0.15 cores it is past capacity, and fails with both builds. The runs alternated:

| `small_disks` at 0.15 cores | Base | Shedding |
| --- | --- | --- |
| Violations | 33, 16, 297 | 47, 31, 23 |
| Moves without a fault | 10, 8, 10 | 9, 8, 8 |
| Rebuffering, % | 0.01, 0, 14.2 | 3.3, 0.02, 0 |
| Bitrate, % | 90, 92, 61 | 90, 85, 89 |
| Steady delay p99, ms | 1,139, 1,110, 783 | 257, 1,301, 324 |

In those six runs, no lease moved for `degraded_link` or `no_progress`, two expired, and 91 moved for `cpu_overload`. Shedding was left out: it moves as many leases, and fails 7 of the 40 seeds below.

## Open defects

**The simulator.** Four of 120 `--cpu-quota` seeds failed. They are [fixed](bug-known-simulator-seeds.md).

**Cabinet losses near CPU saturation.** Base ran `reference_network` at 0.7 cores per node under `taskset -c 4-7`. In 20 losses, three takeovers overloaded their node and caused a second move (P17),
and P15 was violated twice. Failover p99 was 830 ms. The moves of uninvolved renditions that twelve VMs had shown did not appear.

**Every link saturated.** A temporary simulator fault gave all paths between cabinets 10 to 50% loss, or 2 to 15 kB/s, for 4 to 12 s. In 40 `--degraded-link` seeds,
25 leases moved for `degraded_link`, and 102 expired. Counting a link's stall as queue delay changed nothing: 24 and 101. After a rebase onto frame batches, I printed the estimates at each of the 11 remaining moves.
All had a queue and at most 4% loss. The holder's links had a delay of 0.4 to 1.4 s, and the other replicas reported 1 to 412 ms for their best link, mostly within the last 150 ms.
So the reference link is no fair comparison, probably because it does not carry the holder's frames: a queue follows the lease. The reference should be a link with a similar
`delivery_bytes_per_second`. That is not built.

## Named durations

| Lines in `src/` that match | 0.2.0 | df8359f |
| --- | --- | --- |
| `grep -r 'constexpr Duration k'` | 284 | 299 |
| Constants with a literal duration, by the command below | 282 | 295 |

```sh
grep -rE 'constexpr (Duration|auto|std::chrono::\w+) k\w+ *[={].*[0-9]+(ms|s|min|h|us)\b' src | wc -l
```

The count rose. Of the 299, 212 are in `src/protocol`. Timeouts for a peer's reply that are still constants include the join router's `kAskTimeout` and `kHeartbeatTimeout`.

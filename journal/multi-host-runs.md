# Sizing and reading the runs on several hosts

## Problem

One machine carries 90,000 viewers, keeps unsynced writes after SIGKILL, and shares one clock and one loopback
device among all nodes. The surge, the full bitrate and real power loss need separate hosts. The available VMs
have two properties that a cabinet's node does not have:

- A hard limit of 20,000 descriptors per process. A node reserves 8,192, which leaves 11,808 viewers.
- All traffic passes through a user-space tunnel with one thread, on the VM's own cores.

## Finding a size for 900,000 viewers

Three trials of a minute, on 2-core nodes.

| Source, kbit/s | Blocking reloads | Viewers per generator VM | Result |
| --- | --- | --- | --- |
| 120 | All | 25,750 | The generators' tunnel thread reached 96% of a core, and retransmissions began at 9,000 viewers. Throughput fell from 84,000 to 70,000 requests/s: 48 violations. Node processes used 0.4 cores |
| 24 | All | 8,000 | No violation; startup p99 494 ms. A segment woke 8,000 viewers per node at once, which overflowed the interface queue of 2,000 packets: 10,000 drops/s in all. Generator lateness p99 121 ms, so the run was invalid |
| 24 | A third | 7,750 | Startup p99 176 ms, 400 drops/s. Lateness still 112 ms |

The guess that blocking reloads caused the lateness was wrong. The runner started one process per 9,000 viewers, so
one thread handled a host's whole burst. It now spreads a generator host's viewers over its cores. With that and a
third core, lateness p99 is 2 to 3 ms; the two changes were not measured apart. The steady delay limit of the
surge scenarios is 1 s, not the 500 ms of the trials. The runs would also have met 500 ms.

The descriptor limit sets the node count: 943,000 viewers on the 108 nodes that survive a cabinet loss use 74% of
it. Both surges passed at their first complete run, with no change to the product. The surge with the cabinet loss
ran twice:

| Build | Startup p99 | Delay p99 | Longest wait in the loss | Node at the plateau | Busiest node after the loss |
| --- | --- | --- | --- | --- | --- |
| Plain peers, no pacing | 367 ms | 346 ms | 2.47 s | 0.44 cores, 8 MiB | 1.10 times the mean |
| Encrypted peers, pacing, backups drawn evenly over nodes | 332 ms | 364 ms | 2.35 s | 0.47 cores, 12 MiB | 1.03 |

Polling viewers each need a read barrier, and were the expected bottleneck. They were not: the thread that runs
barriers used 15% of a core at 63,000 viewers and 14% at 943,000, because barriers are coalesced per rendition.

## What does not shrink

When 810,000 of 943,000 viewers leave at random, every node keeps about 1,200, and so all its subscriptions: 5,052
before and after. Moving the rest onto fewer nodes would cost them a reconnect, to save one copy of each segment
inside a cabinet. When all viewers of a channel leave, its subscriptions end.

Anonymous memory per node rose from 4.1 to 7.1 MiB with 7,500 more connections, and stayed there. A worker keeps
its connection slots, and the next surge reused them: 8.0 MiB at 7,900 connections. Not changed: the survivors are
scattered over the pages, so freeing slots would return little of the 3 MiB.

## Faults

The first run used 2-core nodes with `cores = 2`, and had 6 violations of P15: `rendition_shed` without overload.
A node that had taken over renditions in three successive faults held 12 primaries, which needed 1.0 cores. Its VM
was idle for 1 or 2 of 200 ticks a second: the tunnel, interrupts and stolen time took about 0.9 cores. The node
measured the starvation and paused 720p, as designed, while the checker computed capacity from `node_cores`. The
scenario now uses four cores, with the same seed and load, and has no violation. The lesson for operators is that `cores` must be what
the encoders can really get.

## Full bitrate: concurrent creations overloaded nodes

The first run at full bitrate had 8 violations of P16: four renditions moved during the surge. Their two nodes ran 2.4
cores of encoders, in a cluster whose mean was 1.09 and whose least was 0.24. Six more had already moved in the first
seconds. Thirty generators had created 75 channels at once through six controllers, and each controller filled the
nodes that looked empty in its own copy of the store. The in-memory cluster reproduced it: 2.21 cores on the worst node.

Serializing placements would need a transaction over all channel keys, and the store has only single-key
compare-and-swap. A creation already reads the store again before it answers, to correct standbys. It now also replaces
a primary whose node is above the mean without it. No lease exists yet, so nothing migrates. The difficulty is that all
controllers correct at once.

| Choice of the new primary, at most 8 rounds | Worst node, cores |
| --- | --- |
| No correction | 2.21 |
| Any node below the mean, on the channel's slot if possible | 4.07: the few such nodes attract every correction |
| Any node below the mean | 1.48, but the takeover bound's test failed |
| The same, and only if the old node is 5% or 10% of its budget above the mean | 1.67, 1.80 |
| **Any node below the mean, preferably by half of the rendition's cost** | **1.47** |

On the hosts, the range became 0.64 to 1.45 cores, with no violation. That build also had later changes to pacing. Two
costs remain. A corrected primary may be off its channel's slot. A late correction lowers a cabinet's count of primaries,
and with it the takeover bound that an earlier creation has checked; standby rebalancing has to restore that.

## Past capacity: the first relay is the next bottleneck

With 500 Mbit/s per node, viewers served grow linearly, but violations grow with the cabinet's size: 1, 20 and 209 at 3,
6 and 10 nodes. An earlier run at 10 nodes, before the placement change, had 216 besides those of P7, and 0.9% rebuffering
instead of 3.3%. The five longest peer queues were all on slot 9, in five different cabinets: the first relays of the
surging channel. Their peer traffic went from about 130 to about 450 Mbit/s in 2 s, and they queued 19 to 261 MiB.

Each of nine edges needs the whole ladder, 11.25 Mbit/s, and a joining viewer makes it fetch three or four earlier
segments of a rendition. The relay also feeds child cabinets and its other channels. Peer traffic is never paced, so its
frames and acknowledgements wait in the same queue. The 2,000 Mbit/s run had no such limit. The fix is in
[relay-overload.md](relay-overload.md).

## Auditing P1 across hosts

The checker reads the nodes' logs by their wall clocks, and allows 50 ms of skew. That worked on two sets of VMs: in the fault
run, the second sync was at most 10 ms after the first listing. The 240 VMs of the surge gave 4,640 reports of P1 and P2, and no other.
There the median segment was listed 76 ms before its primary appended it, which is impossible, and the generators' offsets differed
by 66 ms among themselves. Every listed segment had two or three syncs in the logs. The tolerance was not raised: at 125 ms the audit would
prove little. Clock skew was the likely cause, but that run had no measurement of the clocks.

With the release of memory after a surge, a node had 6.8 MiB before it, 10.7 at the peak, and 8.6 after 90% had left.

### The same surge with synchronized clocks

The second run used 240 new VMs and commit 619e9eb, with the same scenario, seed and checker. Each VM exchanged 40 UDP timestamps with one
generator, took the offset of the sample with the least round trip, and stepped its clock. Round trips were at most 3.3 ms, so the error is at
most 1.7 ms. A trial on two VMs reduced a deliberate offset of 278 ms to 0.1 ms.

| Offset from the reference, ms: least, median, greatest | 120 nodes | 119 generators |
| --- | --- | --- |
| As started | 54.4, 69.9, 86.8 | -41.7, 7.2, 35.0 |
| After the step | -0.3, 0.0, 0.2 | -0.3, 0.0, 0.3 |
| After the run, 207 s later | -3.6, 0.0, 6.1 | -2.7, -0.2, 7.2 |

The run had no violation. Its history was then audited again, with adjusted timestamps and stricter tolerances:

| Timestamps | Tolerance, ms | P1, P2 reports in 2,544 segments |
| --- | --- | --- |
| As recorded (the run's result) | 50 | 0, 0 |
| As recorded | 5 | 0, 0 |
| As recorded | 0 | 102, 12 |
| Each clock's drift removed, by linear interpolation | 0 | 0, 0 |
| Each clock's original offset added back | 50 | 2,406, 2,308 |
| The first run, for comparison | 50 | 2,398, 2,242 |

So the offsets of new VMs alone produce the reports, in nearly the same number. The first run's own offsets remain unknown. Why the two
groups of VMs start 63 ms apart was not examined.

The median segment is listed 4.5 ms after its second sync. A tolerance of 50 ms would therefore miss a node that lists a segment just before
that sync; the fourth row is the stronger evidence.

| Run | Startup p99 | Delay p50, p99 | Loss: longest wait, worst delay | 720p primary's protocol thread at the plateau |
| --- | --- | --- | --- | --- |
| First | 307 ms | 48, 295 ms | 2.30 s, 0.60 s | 0.23 cores |
| Second | 313 ms | 46, 293 ms | 2.34 s, 0.40 s | 0.15 cores |

The last column is not a gain: in the second run, the nodes of the channel's four primaries ranged from 0.14 to 0.26 cores.

## Simulator seeds on the same VMs

Before the surge, the 840 cores ran `vmesh-sim` at 619e9eb, one disjoint range per VM, in under a minute. Each VM's seed count equals the size of its
range, and the union of the ranges has no gap.

| Mode | Seeds | Failed | Simulated time |
| --- | --- | --- | --- |
| Default | 400001..500000 | 0 of 100,000 | 2,595,399 s |
| `--maintenance` | 10001..15000 | 1 of 5,000 | 589,660 s |

Seed 10082 has a segment delay of 0.312 s against a limit of 0.295 s. One node starts a drain 36 ms before another ends its own, and each
redirects viewers to the other. A probe gets six 307 responses in 26 ms, exceeds its limit of five redirects, and waits for its hedged request.

## Harness defects found

| Symptom | Change |
| --- | --- |
| Each shard checked its own history, and reported over 1,300 unverified segments, whose probes ran on other hosts | A shard of several only records |
| Subscriptions and uplink crossings could not be seen from outside | The events `stream_opened`, `stream_closed` and `segment_crossed_uplink` |
| 2,703 violations of P7 past capacity. While the source is withdrawn, its playlist is refused, and the checker takes the time of the second copy from the nodes' logs, which these runs lack | Without logs, such a segment must still arrive with all its frames, but is not timed. The report says so |
| Up to 13 remain: after a withdrawal, a probe fetches its whole backlog before it reloads the playlist | See [relay-overload.md](relay-overload.md) |

## The cold surge with secure defaults

Two of 240 VMs had broken tunnels, and I started the load before reading that; the attempt was lost. The run then used 9 cabinets, so each node had 8,500
viewers instead of 7,700. Startup p99 was 503 ms, against 313 ms on 120 nodes with plain peers and no pacing.

It failed on one move, which P16 reports once per surge entry. At 52.9 s the primary of another channel's source released its lease for `degraded_link`. In that
second its VM lost 1.8 cores to the hypervisor and retransmitted 877 segments, against 90 to 240 in the seconds before, and the node logged replies over 300 ms late.
So the link was degraded, by the tunnel's lack of CPU. Whether the lease would have survived without the release is unknown. The run was not repeated.

The logs also have 71 `feeder_failed` and 43 `unsolicited_output_rejected`. I read the latter as pushes that crossed a cancellation, and did not confirm it.

## The slow joins past capacity

The load generator now records the connect time of a failed request. With 36 nodes and 18 generators, of 288,116 refused joins:

| Connect time | Records of a second's slowest join | Total time |
| --- | --- | --- |
| 1 s: one lost packet | 568 | 1.3 to 1.9 s |
| 2.06 s: two | 2 | 2.70 s |

No join took over 1.2 s with a prompt connect, and `ListenOverflows` stayed 0. The rate of one loss, squared, predicts 1.1 double losses. The checker still reports them.

## Faults and full bitrate at 2a9bcd6

The full bitrate had not run since chunks are pushed ahead and writers release degraded links. The risk was that 0.1% loss would look like a degraded
link. Both scenarios ran once, unchanged, with TLS between peers, stepped clocks and debug logs. Neither has a violation. The forwarding of lease
releases (dadd6cf) came later, and is in neither run.

| `multi_host_full_bitrate` | Previous run | 2a9bcd6 |
| --- | --- | --- |
| Segment delay p50, p99 | 183, 475 ms | 178, 413 ms |
| Startup p99 | 465 ms | 534 ms |
| Cabinet loss: longest wait; delay p50, p99 | 2.78 s; 342, 971 ms | 3.36 s; 343, 1,178 ms |
| Peer traffic per node: mean, most | 126, 202 Mbit/s | 130, 235 Mbit/s |
| `degraded_link` releases | | 0 |

These are single runs on different VMs, so no difference is attributed to a change. The previous run's round trip was given as 25 ms; with the same
settings, the least of 40 UDP samples per VM was now 20.0 to 21.7 ms. The median stages are 71 ms until the last chunk is appended, 17 for the commit, 43 in the relay tree
and 42 on the viewer's link.

**The wait of 3.36 s** involves no lease. The segment was due 4 ms after the loss and had two syncs 80 ms later, but its probe was on a lost node. My first
guess, a viewer's 1 s timeout, was wrong: a probe hedges after 0.3 s, and again 0.7 s later. One node subscribed to the rendition 55 ms after the second hedge was due, and another 1.05 s after
the first. That fits a lost SYN on the first, but cancelled requests are not recorded. The second hedge's node had the segment in 114 ms, and the probe after another 336 ms, which is unexplained. The next
worst delays, 1.03 to 1.26 s, are lost ingest nodes or primaries. The worst of them has 544 ms of detection and 452 ms of replay.

**Three 720p leases moved for `cpu_overload`**, 1.7 to 1.8 s after the loss. Each node had taken over two renditions, and its encoders had gone from 1.1 or 1.2 cores to between 2.0
and 2.3. With the tunnel and 0.3 to 0.4 stolen cores, 15 to 34 of 400 ticks a second were idle. One of the three renditions had just been taken over, and so moved twice.

Three nodes logged `peer_queue_full` 12 to 14 s after the loss: each had queued 32 MiB for a lost peer. In the one case examined, the connection timed out 3 s later.

| `multi_host_faults` | Previous run | 2a9bcd6 |
| --- | --- | --- |
| Longest wait in a bounded fault; worst delay | 2.62, 0.67 s | 2.67, 0.70 s |
| Worst delay after all cabinets lost power | 6.46 s | 7.09 s |
| Segment delay p50, p99 | 30, 74 ms | 33, 75 ms |

All 188 moves of renditions were for `lease_expired`, each in a fault. Four ingest writers logged `degraded_link` as their cabinet resumed from the pause. Other nodes had held
those leases for 7 s, so nothing moved. The delays exclude the partial last segment of a broadcaster that vanishes; one of those took 9.6 s, because only the next session closes it.

The faults are scheduled before the load starts, so their targets were fixed cabinets and a fixed node, not the scenario's `most_transcoders` and replica of `sport/0`.
The replaced node's log was copied between its power loss and its destruction, so the audit has its syncs.

| Least time from the second sync to the first listing | ms | Negative, of all segments |
| --- | --- | --- |
| Full bitrate, as recorded | 13.1 | 0 of 13,496 |
| Faults, as recorded; offsets of -3.1 to 11.7 ms after the run | -7.3 | 780 of 9,284 |
| Faults, with each clock's drift removed by linear interpolation | -0.1 | 1 of 9,284 |

The last figure is within the 1.7 ms error of the clock measurement. Its second sync was on the destroyed VM, whose drift could not be measured.

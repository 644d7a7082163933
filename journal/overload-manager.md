# One overload manager

## Problem

The [overload controller](overload-controller.md) saw only a node's own uplink and viewer threads. On a shared host neither looks high, and [the fleet collapsed](tenth-size.md).
[The scenarios](../docs/scenarios.md#overload) reproduce that on three cores: with fae409b, `overload_viewer_cpu` falls from 8,500 playing viewers to 80 after its cabinet loss.

**Every figure here is one run,** on three cores of a machine at a load of 40 to 300, mostly beside a second scenario. Its speed varied by a factor of about two, and other parts changed between the rows.
So only large differences mean something, and old and new were not alternated.

## The limit

A viewer at these bitrates costs about 45 µs a second. A plain refusal on a viewer thread needs about 50 µs with its connection, and one over HTTPS 500 to 1,000 µs.
A refused client with `Retry-After` returns every 20 to 60 s. One that times out returns after its timeout, which is 1 s in the fleet's scenarios.
Twice the audience in waiting clients thus costs 4 to 11% of the capacity if they are answered in time, and 190% if they are not. **Whether a refusal beats the client's timeout decides everything else.**

## What each step did

`overload_viewer_cpu`: 24,400 viewers offered, with timeouts of 3 s.

| Step | Most playing | Lowest afterwards | Rebuffering | Joins unanswered |
| --- | --- | --- | --- | --- |
| A trigger for every queue, with the old actions | 8,700 | 330 | 43% | 83% |
| Viewer threads repeat refusals; the CPU limit follows the log core; peaks are held | 12,800 | 12,300 | 4.2% | 0.15% |
| A lower limit with few cabinets: 0.6 instead of 0.75 | 10,800 | Never fell | Under 1% | 0.04% |
| The final design, with a limit of 0.7, on a slower machine | 7,900 | 6,900 | 5.3% | 8.3% |

**Wrong guess: that the missing trigger was the problem.** With it alone nothing changed. The trace showed three other causes:

- A refusal crossed to the delivery core, asked up to seven nodes, and waited for a timer.
- The viewer threads' CPU limit followed the *delivery* core's delay, which their own requests caused. It fell to 0.02 of 0.12 cores, so they no longer even closed dead connections.
- Every dip of a measurement admitted some hundred waiting viewers, for good.

**Wrong guess: that CPU time would make a linear trigger.** The nodes used 0.1 of their 0.12 cores from 5,000 viewers to 12,000, since a busier thread batches more. Only delay tells how full a node is.

### Timeouts of one second

Twelve nodes on one core, with 25,000 viewers offered. The generator was late in all three runs, so they are invalid as measurements, but they showed the mechanisms.

| Step | Most playing | Then | Cause |
| --- | --- | --- | --- |
| As above | 8,700 | 600, with no refusal in time | Refusals were held for 400 to 600 ms on purpose, and the kernel's accept queue held seconds of connections whose clients had left |
| No hold while a CPU or a queue binds; a shorter backlog | 14,300 | 2,800 to 5,000 | Viewers that had timed out returned together, and new connections had 80% of a thread |
| Returning viewers are paced; a trigger for bursts; batched polls | 24,500 | 5,200 to 6,900 after the cabinet loss | Not separated from the generator's own saturation |

The first of these runs also showed a latch: a held peak from the collapse kept refusing after the load. A peak now exceeds recent measurements by at most 0.3.
An admitted viewer's `Retry-After` was first the joins' 60 s, which outlasted the overload, and then 5 s, at which 18,000 of them need 10,000 connections a second. It is 11 to 13 s at most.

A valid run of `overload_shared_cpu` with timeouts of 1 s followed. It held 2,650 viewers, fell to 1,200 after the loss, moved no lease, and had full service 9 s after the load.

### Barriers

On 24 hosts of four cores, polls took 664 ms at the median while many nodes' own queues were below their limit: a barrier passes about eight queues, and the slowest hosts.
The `barriers` trigger measures that directly. It counts only beside some local delay, since a long path is no load. It has a unit test, and no measurement of its own.

### Handshakes

| `overload_handshakes` | Mean playing | Joins unanswered | Moves |
| --- | --- | --- | --- |
| fae409b | | 84% | |
| Late handshakes are closed | 67 | 0.4% | 0 |
| And their share of the CPU does not count against joins | 595 | 13% | 10 |
| And their rate is limited | 518 | 0.05% | 0 |

In the second row the nodes paid for every handshake, saw long queues, and refused the join. The audience is still only half of its early peak: closed clients get no `Retry-After`, and return every 2 s.
Viewers of a lost cabinet compete with them, and cannot be told apart before the handshake.

### Relaying

A relay cannot drop a push without its subscriber fetching the segment instead. So it marks its messages with the count that it withdraws, and subscribers answer 503 themselves.
Only bytes are worth this: a top rendition costs no more messages than another, and its viewers would reconnect.
`overload_relay_cpu` had 82% rebuffering with fae409b. It now has 5%, nearly all in the first 30 s, while four renditions go in steps of 4 s. They need 22 s to return.

### On real hosts

`tenth_size_overload` on 24 hosts of four cores, which hold about 32,000 viewers. With the gate alone, 50,000 playing fell to 8,000. With the steps above and the relay's longer timeouts, 50,000 are still admitted, and half of them stall.
Refused viewers returned every 3 s, and took a quarter of the CPU: the schedule assumed 100 µs per retry. It now assumes four times that while a queue is long, which has not been measured there.

On six-core hosts the first part nearly passes. The second collapses at 200,000 viewers, where the hosts' packet tunnels saturate; its generator was late, so that run is invalid.

## What failed, or is open

- `overload_uplink` rebuffers 5 to 8%, against 2.1% with fae409b, with 566 to 592 playing against 554. Most of it follows the return of the lost node, which offers every rendition and attracts rejoins.
  Holding the uplink's peak gave 5.3% beside 7.9% for reserving capacity for those rejoins. Withdrawing all top renditions at once gained nothing measurable.
- `known_cpu_saturation` and `known_https_join_timeouts` held in two runs of two. Both depend on the host's speed, so CI runs unit tests instead. `known_slow_uplink_surge` held in one of two.
- **A shared uplink is not solved.** `overload_shared_uplink` rebuffers 27 to 33%, against 75%, and acknowledgements wait up to 10 s. Each node's estimator finds that its probes succeed, at its neighbours' expense, and takes their queue for jitter.
  A floor of half of a node's peak, to protect the node that yields first, made it 61%. One node cannot tell the two apart; a cabinet's nodes would have to share their rates.
- That estimator, `EgressLimiter`, is kept as the uplink's measurement, and `CpuLimiter` as an action. `SaturationDetector` still defines saturation for the log core. Their tests encode several earlier bugs, and no replacement was measured.
- **The reserve for a cabinet loss is a real trade-off.** A queue's pressure is not linear in the load, so no limit gives 25% of room. With 0.6, `overload_shared_cpu` admitted 3,100 to 4,400 viewers, where fae409b serves 6,600 if only those come. With 0.75 the loss stalls viewers.
- Pacing returning viewers costs rebuffering if their timeouts are long, since the node cannot know those. Counting the playing viewers that close during a request would be a better trigger.
- Jitter that begins while the audience grows refuses joins until it has fallen by 40%.
- A check that a higher priority has more of its viewers playing, over the fleet, failed in one seed of eight. Channels play on different nodes, and P29 is per node, so the simulator checks each node's replies instead. Two seeds of six failed that too, before a refusal for a predicted queue also counted; they were not run again.
- Under `--cpu-quota`, publishers that were disconnected all resumed at the same saturated node. It now accepts one a second, which cut the delay of seed 39 from 7.0 to 1.5 s. Seeds 38 and 70 of the first 100 still failed.

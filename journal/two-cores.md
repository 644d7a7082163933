# Two cores in a node

## The problem

In release 0.4.0 one thread and one queue served leases, records, relayed segments and joins. At full size, one channel's surge stopped all 3,000.
One node shows it too. It ran on one CPU, ingested three channels at 30 frames/s, and held their replicas and four or five primaries. 8,000 connections each repeated one request.
*Log delay* is the latency of `/healthz`, which the log core's thread answers. *Acknowledgement* runs from the sending of a frame to the `ACK` that names it as the newest.

The limit is the idle node: a median of 0.7 ms, and a p99 of 1 to 7 ms on this shared VM, whose load average was 80 to 160. The log work is 0.06 cores, so any fair scheduler can give it that, once it has a queue of its own.

| Flood, three alternating runs of 10 s | Log delay p50, ms | p99 | Acknowledgement p99 | Responses/s | Renditions paused |
| --- | --- | --- | --- | --- | --- |
| Joins, 0.4.0 | 10, 26, 8 | 231, 325, 222 | 312, 495, 305 | 17,800, 16,700, 19,500 | 0, 1, 0 |
| Joins, two cores | 0.9, 1.0, 0.7 | 7, 10, 9 | 13, 19, 39 | 14,300, 13,900, 12,800 | 0 |
| Steering, 0.4.0 | 5, 9, 5 | 281, 284, 369 | 637, 317, 392 | 27,100, 27,900, 21,800 | 0 |
| Steering, two cores | 1.0, 1.1, 1.0 | 9, 9, 7 | 12, 13, 13 | 31,800, 25,700, 27,200 | 0 |

No lease moved in any run of either. The new build also has the per-channel relay protocol and the new lease renewals. In one run of the split alone, the p99s under joins were 6 and 8 ms.
**Joins per second on a saturated CPU fell by a quarter,** and in one run 16% of them were refusals. The split alone showed such a fall too, in single runs; I did not profile it.

| One run each, the split alone | Log delay p99: 0.4.0 | Two cores | Log core's CPU: 0.4.0 | Two cores |
| --- | --- | --- | --- | --- |
| No flood | 7 ms | 1 ms | 0.06 | 0.06 |
| Guessed segment numbers, each of which needs a barrier | 48 ms | 7 ms | 0.27 | 0.07 |
| Unknown channel names, each of which needs a controller | 35 ms | 7 ms | 0.27 | 0.14 |
| Joins under a quota of 0.3 cores, in periods of 20 ms | 222 ms | 22 ms | 0.15 | 0.06 |

Not measured: a flood of relayed bytes instead of requests. An idle delivery thread wakes twice a second, for its resource sample and the transport's sweep.

## Where the boundary is

| Option | Why not, or its cost |
| --- | --- |
| Classes in one queue | A class does not preempt a handler, a socket read or a decryption, and the kernel's buffer is shared |
| `Origin` on the log core, with its output passed to the delivery port | Subscribers and barriers would still be inputs of the log core: up to 50 barriers a second for each rendition and root |
| `Origin` on the delivery core, which asks the log core for each vote, coalesced | My first plan. A wakeup costs about 170 µs, so the log core would either pay for every barrier, or pace them and delay playlists |
| **`Origin` on the delivery core, voting from a mirror** | Chosen. The log core's work for a watched channel is one copy of each live edge and chunk, whatever the audience |

Only the last was built. A vote must wait for the records that the replica has accepted and that change a playlist. The log core knows of such a record one disk sync before its acknowledgement leaves.
So it publishes the record's index then, without a wakeup, and the delivery core empties its queue before every input. That order replaces the request. The simulator's defect `unconfirmed_live_edge` omits the index, and 45 of 300 seeds then violate P8 or P3.

Three traps:

- **Incarnations** are part of a vote. A periodic snapshot of them would let an old process of a replica complete a quorum, so they take the same path as the index.
- **A merge** changes the directory, and then stops the replica. Between the two, the mirror would offer replaced output under the new membership number. So all changes of one input are one batch, and no message is handled inside it.
- **Two directories that each accept peers' configurations can diverge.** One may accept an entry that the other refuses, because it undoes a change that only the other knows. So the delivery core's directory replays the log core's, and hands configurations to it.

Comparing every mirrored rendition after each input would be the safest way to find changes. At an estimated 40 ns each, it would add 16 µs per input on a node with 100 replicas. So inputs mark their channel, and a scan every 250 ms reports `invariant_violated` if it finds a record that was not marked.

## Priority

The queues take no lock: a thread of low priority that is preempted while it holds one would delay the log core by its own wait. The uplink pacer's lock went for the same reason. The event counters, the event log and the allocator still have locks.

| Nice value of the delivery and viewer threads, under joins | Log delay p99, ms | Acknowledgement p99 |
| --- | --- | --- |
| 0 | 9, 12 | 21, 44 |
| 4 | 7, 10, 9 | 13, 19, 39 |
| 10 | 7, 6 | 10, 12 |

The queue gives nearly all of the gain, and the priority a few milliseconds. 4 stays above the costly encoders, which have 10, and raises their weight from 11% to 26% of a viewer thread's.
I expected to need a pacer for the delivery thread under a CPU quota, where priorities do not stop a thread from using up the period. The log delay there stayed near one period, so there is none. A period of 100 ms was not measured.

Each core detects its own saturation. So relay load refuses joins, and no longer pauses an encoder.

## What the split broke

**The egress limiter lost its measurements.** It took the uplink's queue from the heartbeats of leases. Relay traffic leaves most samples empty, and the limit rises in an empty one.
The delivery core now probes three links while viewers have bytes in flight. My first probes were datagrams, which are not acknowledged, and measured nothing.

| `uplink_below_setting`, violations | 0.4.0 | Two cores |
| --- | --- | --- |
| Without working probes, two clusters on three cores | 0, 0 | 1 (P9), 0 |
| The same, four clusters on three cores | 13, 15, nearly all P13 | 6, 15, with P9 in both and 8 moves in one |
| With probes | 1 (P9), 0 | 0, 0 |

These runs are too few and too noisy to prove the gain. The probes rest on the limiter's need for a sample every 250 ms.

**A recovery's archive answered 503** in 2 of 90 seeds. A stream kept its stale live edge when its channel became an archive. Release 0.4.0 hid that: the replica, by then inactive, still answered the barriers that waited at it, and so refreshed the edge. The mirror drops such votes. The stream is now reset.

**A firewall that passes only the peer port** made every viewer request fail, while every probe was healthy. The node now probes its delivery port, and is not ready while that is silent.

## Steering on the viewer threads

A snapshot of all channels would be rebuilt at each creation. So it has only the channels that this node's viewers poll, and the core adds each at its first poll. A change of a node withdraws the snapshot, and the next poll rebuilds it; a deletion invalidates it through the cache generation.
Under the steering flood, the delivery thread fell from 0.33 cores to under 0.005. The responses per core did not rise clearly: about 30 µs each, nearly all of it now on the viewer threads.

## What stands in the way

- Controllers do not suppress a node whose delivery port is silent, so it can still be a viewer's backup.
- The second directory doubles that memory, and a peer that is used for both logs and relaying costs two handshakes.
- Viewer requests wait in the event loop's queue, outside the classes of peer messages, and their wait is no trigger of overload.
- Reads for rewind share the disk's queue with the writes of segments.

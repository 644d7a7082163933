# Recovering from a congestion collapse

## Problem

With 1,000 processes, a host that saturated once never recovered ([fleet-scale.md](fleet-scale.md)). The earlier reading was
that overdue leases send five times the heartbeats, and that handshakes are redialed.

## Reproduction

`thousand_nodes.json` without its faults, at 6 cabinets and 15 channels on 4 pinned cores, which it uses to 75%. A script moved every thread of the
cluster to one core for 15 s, and back. A temporary counter in shared memory recorded each message's kind, and the kind of each first message to a peer.

| Per second | Healthy | 35 s after the cores returned | The same with the backoff |
| --- | --- | --- | --- |
| Segments delivered | 100% | 8% | 186%: the backlog |
| Heartbeats | 3,600 | 350 | 2,200 |
| Subscriptions and notices | 2,600 | 24,400 | 7,000 |
| Barrier requests and replies | Under 500 | 10,000 | 850 |
| Cores in handshakes | 0.5 | 1.2 | 0.5 |

**Wrong guess: heartbeats.** They nearly vanish, because nobody keeps a lease. The loop is in delivery:

1. Segments are late, so players try other nodes, each of which subscribes for 10 s.
2. A relay that answers after 150 ms counts as dead. The edge subscribes to three replicas too, which costs six handshakes.
3. It renews all five links every 250 ms, probes them every 100 ms, repeats its barrier, and ticks every 10 ms.
4. The replicas take that load on the thread that renews leases. Leases expire, and segments are late.

Step 3 is limited only by the round trip, so it takes whatever CPU returns. The loop does not need a shared host: all edges of a hot channel
fall back to the same three replicas.

## The backoff

| Option | Why not |
| --- | --- |
| Exponential backoff per link | Most of the load comes from streams that are a few seconds old, and each would start at the shortest timer. It also slows recovery after a partition |
| A token bucket for retries per node | A node opened a stream every 3 s here. A bucket small enough to matter would starve a node with 300 streams in a cabinet loss |
| Refuse new streams while congested | A false positive refuses viewers |
| **One factor per node, raised by late replies** | |

Only the last was built. A dead source sends no reply, so failover keeps its timers, and the one burst of late replies that ends an outage is ignored.

The first version called a reply late if its link had timed out. A unit test with a constant delay of 1.2 s showed the factor decaying to 2, and barriers
going to the replicas again: with several renewals in flight, the reply to an old one was taken for a prompt reply to the last (Karn's ambiguity). Replies now echo
the send time, and late means 300 ms.

## The search for a controller

With 480 nodes, starvation opened 2,000 connections a second. A node that hears no controller for 1 s probes 4, 8, then 16 others, and every probe is
a handshake at a starved controller. A host that accepts the connection is alive, so the node now waits longer for it, and stops searching once two have accepted.

## Results

12 cabinets of 40 nodes on an 8-vCPU VM, moved to 2 cores for 20 s. Seconds from the return of the cores to the start of the first 5 s from which segments
arrive at full rate and no lease moves; the runs ended after 50 s. Each row is one VM, whose speed varied by a third between runs.

| Channels | Healthy load, cores | Before | With the backoff | With the controller change too, two runs |
| --- | --- | --- | --- | --- |
| 20 | 2.5 to 4.2 | 25 | 15 | 25, 20 |
| 25 | 4.4 to 6.3 | Never: 15 to 33% of segments | 35 | 15, 30 |
| 30 | 6.8 or more; three of the four runs saturated while channels started | Never: 1 to 15% | Full rate after 40, leases still moving | 45; full rate after 35, leases still moving |

The controller change cut connections during the starvation by about a seventh, but its effect on the recovery is within the noise. What remains is a backlog of about
20,000 handshakes at 3 ms each. Edges whose relays answer nothing at all still fall back, since they see no late reply.

On the final build, 1,000 nodes with 100 channels used 25 of 32 cores. After 20 s on 8 cores they delivered nothing for another 10 s, 91% of the segments
after 30 s, and had recovered after 50 s. Open connections had risen from 85,000 to 324,000 socket ends. I have no such run of the old build, nor one with 140 channels.
`thousand_nodes.json` then ran twice: the first run moved one uninvolved rendition for `cpu_overload` on the shared host, and the second had no violation.

The builds of the table also sent no extra heartbeats to a replica that answered late. I removed that: the table above shows that heartbeats are not in the loop, and the
detector of packet loss would have read the skipped heartbeats as lost.

## The cost of a channel

| Attempt | Result |
| --- | --- |
| Heartbeats and replicas' ticks at one phase per slot, so that a wakeup serves several | Three alternating runs of 20 channels: 33,700 wakeups a second without, 31,500 with; protocol threads 2.0 to 2.4 cores without, 2.0 to 2.6 with. Not kept: no CPU gain, and separate hosts share no monotonic clock |
| Reading heartbeat replies only at the next tick | Not built. It takes 50 ms from the outage tolerance |
| Small segments on the stream lane, to save the bulk lane's handshakes | Not built. Only a test's bitrates would gain |

So a channel costs what it did. Heartbeats are 60% of its messages, and their rate is the failover delay's.

## After a surge

An operator expects subscriptions to follow demand. In the surge of 900,000, the 10% who stay are 750 per node, so every node needs every rendition, and moving them would cost
reconnects. Reading the code for the case that viewers turn over showed two defects, each now with a unit test:

- A feeder stayed subscribed for its leaves after its own viewers had left. It now declines the role.
- The count of recent joins had no limit, so 250 joins a second kept a channel hot for 67 s. It is now limited to 8, which cools in 15 s.

`surge_recession.json`, one run each on an 8-vCPU VM. 90% leave from 35 to 45 s, and the others' sessions last 20 s on average.

| Subscriptions at | 14 s | 25 s | 45 s | 55 s | 65 s | 75 s | 85 s | 100 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 111 | 462 | 410 | 188 | 175 | 146 | 105 | 90 |
| After | 115 | 466 | 414 | 160 | 131 | 120 | 94 | 108 |

The old build passes the scenario too; the changes only make the decline earlier.

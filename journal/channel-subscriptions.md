# One subscription and one barrier per channel

## Problem

A subscribed rendition cost 8 packets/s and 0.0012 cores at a bitrate whose payload is under 3 packets/s, and a node of the full fleet has hundreds of them.
Reading the code showed where the rest went:

- A blocked reload sent a barrier to both parents, and each of those to three replicas: up to 8 requests, each with a reply and an acknowledgement.
- Each rendition renewed its own subscription at two or three sources, and each renewal had a reply.
- A join subscribed the entry node to four renditions at both relays, and through them at the parents and replicas, for 1.5 s.
- One pending fetch made the whole node tick every 10 ms, and every message ran every held request of its rendition again.

## The limit

The benchmark's ladder of 48, 24, 12 and 6 kbit/s has segments of 11, 6, 3 and 2 packets: **2.7 packets/s of payload** per watched rendition, before any acknowledgement.
P8 needs no clock, so each reload also needs a request and a reply that start after it. The goal of 2 packets/s is thus below the limit for this benchmark; about 4 is possible.

## What changed

| Change | Why this form |
| --- | --- |
| One `Subscribe` per channel and source, with masks. A barrier carries it, and a renewal gets no reply while notices arrive | The source's notices already prove the subscription. It still replies if the renewal was news to it, as after a restart |
| A barrier goes to one relay or two replicas, and to all after twice its mean duration | A fixed 100 ms, as first planned, is shorter than an edge's chain on the reference network (two round trips and the pacing), so most barriers would have gone to both parents anyway |
| The barrier of a blocked reload waits: 0.4 s after the last segment at an edge, 0.8 s at a root | Every player of a channel reloads within about 0.3 s of a segment. With each tier later than the one below, a node sends one barrier per segment for all renditions and children. No prediction of the next segment is needed: if it comes sooner, the reload starts an ordinary barrier |
| Replies confirm a mask, and list the known live edges of the rest | A replica holds the confirmation of a rendition whose last record is uncommitted, for a whole takeover. The others, and a join, must not wait for it |
| Polling viewers get 10 barriers a second after a burst of 50 | `read-barrier.md` measured 120 ms more per reload for pacing at 100 ms, because each tier waited for its own interval. Only the viewer's node now waits; relays still pace at 20 ms |
| A barrier or a fetch needs no subscription. The admitting node reads the variants with one barrier | A cold join is 7 messages, and leaves nothing to cancel |
| Before a segment's last fifth, a replica sends chunks in pieces of 256 KiB | Two pushes per segment below 1.3 Mbit/s. One piece of 1.3 MB, at 6 Mbit/s, would exceed the pacer's burst at the second subscriber, who would then get it with the segment. At that rate messages cost little beside their packets |
| Redundant notices, renewals and deferred barriers travel without duplicate and with a lazy acknowledgement | Another source or a later request makes up for their loss. A notice to the node that is pushed to does not: its loss would look like a lagging source |

**Timers.** A function that computes the next deadline beside the function that acts on it must be kept equal by hand, for about 20 conditions. `UpdateTimer::is_due` instead
answers each comparison with the clock and records the earliest that was false. A healthy channel's timer then fires once per segment, for the deferred barrier.

## Rejected

| Option | Why |
| --- | --- |
| No standing subscription at the second parent; find a dead source by an overdue segment | Saves a notice per segment, but a relay's death would cost about 450 ms instead of 80, and more with short GOPs |
| Carry the barrier's confirmation on the next notice | Saves one packet in 12. The confirmation would be lost with the parent, exactly when the reload needs it |
| Hold redundant notices for 20 ms, to merge the ladder's | It delays the failure detector, and the timer costs the wakeup that it saves |

## Wrong guess

I expected the audience to need no work. A test then read 4 viewers for 5: the meter's window of four bursts has three or five for a moment whenever a segment is late or early,
and a barrier, which now carries the value, is sent just before a burst. Each such dip had also cost two renewals per segment. The meter now returns the median of three windows.

## Measurements

72 nodes in 24 cabinets, 8 channels at 48 kbit/s and 2 frames/s, blocking players, MTU 1,500, no loss. All on 3 cores of a machine at a load of 85 to 155. Each figure is a difference between two steps of one run,
summed over the nodes. "After" also has the new transport and the delivery thread. Its first run had the ticks that the last row below removes.

| | Release 0.4.0 | After |
| --- | --- | --- |
| A subscribed rendition, watched at relays: packets/s | 7.8, 7.6, 7.5 | 4.6, 4.2, 4.5 |
| Its cores, on the thread that relays | 0.0005, 0.0010, 0.0009 | 0.0007, 0.0007, 0.0006 |
| A rendition watched at an edge, with the subscriptions that it causes: packets/s | 19.9, 23.2, 21.5 | 9.9, 9.1, 9.0 |
| Its cores | 0.0021, 0.0029, 0.0032 | 0.0012, 0.0009, 0.0012 |
| A cold join: packets | 90, 90, 84 | 13, 10, 9 |

| Step by itself, one run each | Packets/s per subscription | Wakeups/s of 8 joins a second |
| --- | --- | --- |
| This protocol on the old transport | 5.7 | 500 |
| With lazy acknowledgements | 4.6 | 450 |
| Without the tick every 250 ms for 10 s after any message | 4.2 | 280 |

**The goals of 2 packets/s and 0.0003 cores are not met.** Packets are near this benchmark's limit. CPU is 4.7 wakeups a second at about 140 µs each, and its profile is flat: a process with five subscriptions
wakes with cold caches. I did not measure a node with hundreds, whose messages share wakeups. What remains per segment is the player's two requests, the push, a notice from each other source, and the barrier's timer and replies.
A root could leave its third replica unsubscribed, at the price of a handshake when one of the others fails.

**Delays.** The first 148 s of `reference_network`, with 10 cabinet losses, on 11 cores at a load of 70 to 140. These are single runs, and the later ones include other changes:

| ms | Segment delay p99 | Its relay stage, p99 | Failover p99 | Delivery in the worst failover |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 166 | 89 | 860 | 81 |
| This protocol, and a ladder on one node | 162 | 82 | 989 | 79 |
| Also the new transport and renewals | 177 | 89 | 859 | 88 |
| That on 12 cabinets, so with parents; a fifth of the bitrate, 6 losses | 155 | 104 | 873 | 81 |

None had a violation. In the second, the worst failover spent 222 ms on its lease and 273 ms on replay.

**On 240 nodes of real hosts** with 118,000 viewers, nodes sent 26,000 notices and 26,000 barriers a second for 7,900 pushes. A replica still sends one notice per rendition and subscriber, where a batch of
the ladder could share one. A polled playlist took 211 ms at the median there, of which the pacing of 10 a second adds 50 on average.

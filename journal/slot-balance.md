# Balancing channels over slots

## Problem

An overload run on 60 hosts had 305 violations, most of them on one slot that used half of its uplinks before the surge
([relay-overload.md](relay-overload.md)). A channel's replicas and relays are on its slot, so that slot had too many channels.

**Wrong guess: concurrent controllers all choose the same slot.** They do, but creating all 75 channels at once was the mildest case.
The in-memory cluster (6 cabinets of 10 nodes, 6 controllers) was worst with small batches. The cause was a feedback loop between two rules:
a channel took the slot with the least *encoder* load, and the correction of concurrent creations moves primaries off their slot, to any node
below the mean. A slot whose primaries had been moved away looked empty, and took the next channels too.

## Change

The slot with the fewest replicas per node comes first, and encoder load only breaks ties. A primary still leaves its slot when the slot lacks CPU.

Concurrent creations can still choose one slot. Each creation reads the store again before it answers, so it now also checks its slot, and places
the channel anew, up to four times, if the slot is more than one channel above its share. All creations on that slot see the same excess. If each
left, the slot would be empty, so only those with the highest ids do. I measured the two parts only together.

| Channels created at once | Busiest slot, channels (mean 7.5): before, after | Busiest node, replicas (mean 3.75): before, after |
| --- | --- | --- |
| 6 | 27, 8 | 14, 5 |
| 12 | 19, 8 | 12, 5 |
| 30 | 14, 8 | 9, 6 |
| 75 | 11, 8 | 6, 6 |

## What remains

Within a slot, concurrent creations choose cabinets independently, which leaves 6 replicas where 4 would do. Channels count equally: the source's
bitrate and the audience are unknown at creation. Existing channels do not move, because a change of slot moves three replicas' data.

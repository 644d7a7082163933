# Parity and acknowledgements only where someone waits

## Problem

At 1% loss, a small reliable message cost three packets: itself, a duplicate and an acknowledgement within 5 ms. The acknowledgement also cost a timer wakeup at one end and a wakeup at the other.
A relay added 13% of parity to chunks that had a second to spare. And every exchange left a loss timer armed, which fired after its acknowledgement had come.
The link could not know which messages matter, so the sender now says it: `Urgency`.

## Decisions

**An acknowledgement waits for up to 2.5 s.** That is longer than a segment, so an exchange that recurs with each segment needs no packet of its own. I first thought of 200 ms, which saves nothing between relays.
A gap is still reported at once. An acknowledgement covers all earlier packets, so an awaited packet shortens the timeouts of the lazy ones before it. Without that rule, one lazy packet would hide an outage for 2.5 s.

**An awaited message protects its predecessors.** A segment's tail is useless without its chunks. If the last packet of the last chunk is lost, nobody knows until the tail arrives, and the repair is then seen.

| Option | Why not |
| --- | --- |
| The sender marks the last chunks as awaited | It would need the round trip, and a relay does not know which chunk is the last |
| The receiver reports an incomplete message after 5 ms | It cannot notice a message that is lost whole, and it needs a timer per message |
| Parity for the unacknowledged blocks before an awaited message | Chosen. It covers the last message, and those whose gaps cannot have been reported yet |

**The sender asks for the acknowledgements that it needs:** after 48 KiB of awaited messages, or after a third of its window. The receiver's own count of bytes is gone.

**Timers that do not fire in vain.** Asio keeps its shared timerfd armed when a timer is cancelled or postponed. `DeadlineTimer` has its own descriptor, and trades a system call for a wakeup.

**No redundancy under stress.** Duplicates double the packets of small messages, just when a shared bottleneck drops them. They stop while a process loses over 12% of all its packets,
or while either end is 250 ms behind. Stalled links share 1,000 probes a second; 300 of them sent up to 10,000 before (computed).

## Results

One link in virtual time at a measured loss of 1% (`urgency_test.cc`):

| Traffic | Awaited | Sent ahead |
| --- | --- | --- |
| A small request and its reply, every 2 s | 5 or 6 packets (computed) | 2 |
| Chunks of 116 KB | 100 packets and parity; 2.4 acknowledgements (computed) | 100; under 0.4 |

A relay at 1% loss now sends 1 to 3% more bytes than it receives, where 0.4.0 sent 6 to 12% more, on top of the parity in its input.

`reference_network.json`, cut to 130 s, eight cabinet losses and surges of 60 viewers, on three cores of a host with a load average of about 120. One run each, so this shows no more than the absence of a large regression:

| Build | Failover p99, ms | Steady p99, ms | Its relay stage, p50/p99 |
| --- | --- | --- | --- |
| 0.4.0 | 1,030 | 250 | 67/139 |
| With urgency and the new cipher | 838 | 207 | 61/122 |

## The price

A message sent ahead that is lost whole, and that nothing follows, arrives after 2.5 s. An awaited message of up to eight shards that a burst takes with its parity is repeated 45 ms later than before.

# A relay's uplink in a surge

## Problem

On separate hosts, a surge past capacity had 1, 20 and 209 violations with 3, 6 and 10 nodes per cabinet
([multi-host-runs.md](multi-host-runs.md)). The first relay pushed the ladder to every edge, and sent each of them three or
four earlier segments. Acknowledgements and joins waited in the same queue. Production cabinets have 40 nodes.

`large_cabinet_overload` reproduces it on one machine: 40 nodes in one cabinet, 100 Mbit/s each, and a ladder of 3 Mbit/s, so
39 copies take 117% of the relay's uplink. Its trace showed a feedback loop. An edge whose segment was 700 ms late asked the
relay again, then the second relay, and then each replica within 750 ms. Segments that crossed a cabinet's uplink rose from 0.1 to
3 per node and second, and the replicas' uplinks filled too.

## Each change alone

One run each, on a machine that other work kept at a load average of 70 to 400.

| Change | Violations | Rebuffering | Startup p99 | Viewer bytes |
| --- | --- | --- | --- | --- |
| None | 1,866 | 33% | 28.6 s | 12.6 GiB |
| Feeders | 1,971 | 39% | 16.8 s | 13.8 GiB |
| No second source while the first is healthy | 1,052 | 38% | 27.5 s | 15.4 GiB |
| Pacing, with each segment queued once per node | 1 | 31% | 34.2 s | 15.7 GiB |
| All three | 0 | 4.4% | 2.0 s | 18.3 GiB |

Pacing keeps the promises, because replication no longer waits, but the cabinet starves. Feeders alone gain nothing: the
first burst makes them look dead, and their edges return to the relay.

## Choices

**Pacing is in the state machine, not in the transport.** There it knows which segment a message holds. So it can drop a repeated
request, send the lowest rendition first, and queue a pointer where the transport would queue a copy. The simulator runs it too. The price
is that it releases whole segments: 24 ms of a 500 Mbit/s uplink at 6 Mbit/s.

**Feeders are assigned by the relay.** The other topologies were only calculated, for 40 nodes and 11.25 Mbit/s:

| Topology | Busiest node | Cost |
| --- | --- | --- |
| One relay | 439 Mbit/s | |
| A relay per rendition | 234, for the source | Four slots per channel, so four times the peers in other cabinets |
| A fixed tree of fan-out 4 | 45 | One viewer at an edge costs up to three copies. Barriers and notices take two more hops |
| Two levels among the edges that watch (chosen) | 90 | One more hop for segments, and only from the fourth edge on |

Notices and barriers still go to the relays, so a relay's notice detects a dead feeder within the same 50 ms as before.

## Wrong guesses

- **A ladder of 750 kbit/s on 15 Mbit/s would be a cheaper model.** It had 1,457 violations before and 669 after. Media shrank
  by 15, but messages did not. By calculation, barriers alone take about 9 Mbit/s at a relay of 39 edges; that was not measured.
- **A feeder is dead after 150 ms of silence, like any source.** The first request to a feeder waits for two TLS handshakes on
  busy uplinks. In one run 51 of about 130 assignments failed so, each edge took pushes from the relay for 10 s, and the relay stayed at
  its pacing limit for the whole surge. An edge now keeps its feeder until it refuses or is silent for 1 s, and meanwhile fetches
  from the relay only the segments that are due. In the next run the relay left that limit after 6 s.
- **A withdrawal lowers peer traffic.** It did so only 10 s later, when the demand lapsed. A node now ends the push at the
  first request after the withdrawal.

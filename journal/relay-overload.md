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
- **Replication needs a tenth of the uplink.** On separate hosts a relay that was also a replica sent about 90 of 500 Mbit/s
  unpaced. With 65% for segments and 25% for viewers, its link dropped packets for 2 s: three joins and an acknowledgement were late. The
  sender now subtracts the measured rate. No later run had such a violation.

## On separate hosts

`multi_host_overload` with 60 nodes, one run per row. The rows are cumulative.

| Change | Violations | Rebuffering | Startup p99 |
| --- | --- | --- | --- |
| Before | 209 | 3.3% | 11.3 s |
| The three changes, the startup limit below, and a poll of the playlist by a probe that is behind | 35: P15 30, P10 4, P13 1 | 0.04% | 2.7 s |
| Segments yield to replication; rewind is refused only at 85% without a withdrawal | 305: P7 204, P9 29, P6 28, P3 27, P15 15, P10 2 | 0.10% | 2.3 s |
| Pushes go first; probes fetch withdrawn renditions by number | 0 | 0.33% | 2.2 s |

The last build had 0 violations with 18 nodes and 1 (P10) with 36; the build before it had 0 and 2. Viewers per node fell from 454 to 413 with the
last row, because the probes now use the uplink during the overload.

**The P15 refusals were the probes' own load.** All were refusals of rewind, 15 to 20 s after the surge. A probe stopped while its
rendition was withdrawn, and then fetched 70 s of backlog in order: 225 probes at once, over up to three hops. That took the mean
uplink back to 70%, which the checker's estimate of demand does not include. In the third row, one slot had the replicas of many channels
and used half of its uplinks before the surge. Its nodes sat at the pacing limit, and their probes never reached the live edge. No byte was wrong: P6
also reports a segment that no probe has verified.

Two things changed. A push now overtakes fetch replies, so rewind does not delay the live edge. And a probe requests segments by number
while its playlist is refused, which moves that load into the overload itself. It also fixes a run that ends overloaded: `uplink_overload`
cut off at 40 s with a drain of 2 s has no violation. The scenario no longer tests a mass rewind; `full_bitrate_overload` has
viewers that rewind. The slot is explained in [slot-balance.md](slot-balance.md).

**The remaining P10 reports are lost handshakes.** At 0.1% loss each way, 924 of 445,779 refused joins (0.21%) took a second longer, which is
one retransmitted SYN. Two in a row take 2.7 to 3 s, and are expected 1.9 times in such a run; the runs with 60 nodes had 1, 2 and 0. In the one
case examined, the node had no queue. No packet trace confirms the cause. A server cannot prevent this, and the checker was left as it is.

## Startup

A temporary trace in the load generator printed the requests of each start over 1.5 s.

| Scenario | Cause | Change | Startup p99, s |
| --- | --- | --- | --- |
| `overload_cabinet_loss` | First segments waited 5 s behind a burst of admitted joins. After two withdrawals a join reserved 47 kbit/s, but most played 100 | None | 4.6, 2.4, 4.7 |
| | | Reserve the highest remaining rendition | 3.6, 2.9 |
| | | Also stop admitting while first segments need over 2 s | 2.5, 3.0, 2.5 |
| `cpu_overload` | A join named a backup that had just died, and the viewer timed out there twice. Or a rendition had just returned, and a poller waited 2 s after its empty playlist | None | 2.05, 2.05, 1.28, 2.05, 1.25 |
| | | Avoid a cabinet whose heartbeats stopped; offer a new name from its first segment | 1.25, 1.25, 0.21, 1.28, 1.23, 1.25, 0.13, 0.08 |

The later offer had a side effect. In one run a rendition returned for 7 s, a viewer got its new name and the probe did not, and P6
reported an unverified segment. A probe now polls the next name of a shed rendition; the last three runs include that.

Asking the backup would also find a dead one, but costs every join a round trip and every node connections to the whole fleet.

## P14 above half of the uplinks

Not reproduced. `uneven_cabinets` with three seeds, and `uplink_cabinet_loss` with 400, 470 (two seeds) and 520 surging viewers, had no
violation. The checker is unchanged. The last viewer of a burst still waits about 2u seconds at utilization u; a probe does not,
because its second request is served early.

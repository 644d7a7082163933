# Viewer admission and bandwidth shedding

## Placing a join

Load reports are seconds old during a surge, so the target node must enforce its own bound.

- **HTTP redirect with a hop count.** Costs the viewer a new connection per hop, and a redirect to a
  silently dead node costs a player timeout. It needs a separate liveness signal. Not built.
- **Ask the target over the peer transport (chosen).** One round trip proves liveness and reserves
  bandwidth, and a dead candidate costs the entry node 150 ms, once. A hot channel needs no message.

A join does not say which rendition it will play. Reserving the top bitrate would refuse viewers on a
nearly idle node. There are two reservations: the ladder's mean decides when to spill, which harms
nobody, and its lowest bitrate decides when to refuse. In the simulated test, 3,000 simultaneous joins at
one node spread over all 12 nodes, and none admits more than its uplink carries at the lowest bitrate.

On real processes, refusing by the lowest bitrate admitted far more than shedding could absorb in time, and one
reservation replaced the two ([fault-testing.md](fault-testing.md)).

Later changes, with pacing and the token for admitted viewers, are in [egress-pacing.md](egress-pacing.md).

## Measuring egress

Blocked viewers all fetch at the same instant, so a 250 ms sample reads 8 times the mean or zero. The
meter averages over one segment duration, and takes the median of five averages because a jittered
interval can hold two bursts.

## Restoring a rendition

Withdrawing a rendition can halve the load, so no fixed pair of thresholds both stays stable and restores
service below 70%. Each withdrawal instead records the factor by which it lowered the load, and is undone
when load times factor fits.

The factor is too high if demand fell during the measurement. A probe covers that: after 8 s below 70%,
restore one rendition, and double the interval if the overload returns. The price, in a model with demand
at 110% for 300 s, is 11 state changes: the withdrawal and five failed probes.

**Bug.** `RestoresFullServiceWithinFifteenSeconds` failed for an overload that ended during a probe. The
meter still showed the overload, so the node withdrew again, measured a factor that included the end of
the surge, and doubled the probe interval to 16 s. Backoff now applies only while the load is within 20%
of what it was at the failed probe.

The root cause remains: a node sees total egress, not egress per rendition. With that, the factor could
be computed from the ladder, and the probe removed.

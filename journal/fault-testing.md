# Fault testing on real processes

The tester did not write the product. Seventeen scenarios covered every fault kind and target role, most with churn,
replaced frames, `per_request` routing, rewind, slow viewers and a 10 ms round trip. The last run of each violated no safety
property. Everything below concerns liveness, overload or the harness.

The first twelve clusters ran at once on one disk, and those that finished all failed P13 before any fault: syncs took
over a second. Later runs kept their data on tmpfs, so they say nothing about real sync latency.

## Product

| Defect | Found by | Fix |
| --- | --- | --- |
| A corrupt segment that nobody requested was never repaired | Reading the code | A scrubber. `test_disks.py` flips a bit in segments that viewers have cached |
| A join offered 720p without 480p, since primaries pause independently | `cpu_overload`, and a starved soak | Omit transcoded renditions above a paused one. Pausing them too would free CPU, but cut off their viewers and make returns serial; not built |
| Shedding ignored the audience | Reading the code | Sum it up the relay tree. The core sees only coalesced requests, so it is estimated from joins |
| A rendition paused for over 8 s stayed withdrawn after its broadcast ended | The first run of `test_overload.py` | Resume from the last committed record, which replicas now keep |
| Viewer bursts delayed heartbeats and appends | A surge to 48% of 30 Mbit/s uplinks | Mark them with a DSCP; see below |
| A dip to 69% in a deep overload restored three renditions at once | The logs of `uplink_overload` | A withdrawal that left the uplink full counts as a factor of 2 |
| Admission counted joins at the lowest bitrate, 12 s before they could be at it | `uplink_overload` | Count twice the offered bitrate, up to 125% |

## Uplinks before pacing

[egress-pacing.md](egress-pacing.md) resolves what this section leaves open, and the startup times below.

Blocked viewers fetch together, and the node writes every response at once. The uplink's queue then holds up to a
whole segment period. The rows are cumulative, one run each, with a player timeout of 1 s.

| Change | 900 viewers at 48%, then 60% after a cabinet loss | 5,150 viewers at 460% |
| --- | --- | --- |
| Baseline, one FIFO queue | 22 violations, 9 moves of one rendition, 4.1 s failover delay | 84 violations, 6 moves, 38% rebuffering |
| DSCP, and an uplink that honors it | 4 violations, 1 move, 1.1 s; 0.3% refused | 63 violations, no move, 38% |
| Joins count twice, up to 100% | 3 violations; 3.9% refused, which is worse | 35 violations, 29% |
| Restore one at a time; harness fixes below | 3 violations; 2.2% refused | 22 violations, 14% |
| Joins count twice, up to 125% | 3 violations; 0.1% refused | Not run |

The DSCP row changes the test's environment as well as the product. The kernel's default queue honors the mark, and
this kernel has no `fq_codel` to compare with. The single queue has since become the default again.

With a player timeout of 3 s, the last version has 969 violations in the overload, mostly joins answered after over 2 s,
and 11% rebuffering. (A timeout of 1 s hides those joins from P10.) Giving small packets priority, to imitate fair
queueing, removed the late joins but raised rebuffering to 69%, so the queue discipline alone is no cure.

What remains:

- The viewer server should pace its writes below the uplink's rate, round-robin and small responses first. The queue
  would then be in the process, where its delay can drive admission, and no DSCP would be needed.
- After a cabinet loss, viewers move to their backups without being admitted there. At a mean of 60%, some nodes
  refused rewind and one join (P15). Nothing moves admitted viewers to a less loaded node.
- Admitted viewers have no token, so a second join can be refused.

## Other open findings

- With three cabinets of 1, 3 and 2 nodes, the third fault in 47 s sent all 11 takeovers to one cabinet (P17, limit 10).
  The likely cause is that the other survivor had just been paused, and so ranked last.
- Startup p99 was 2 to 5 s in three runs with a blackout, a flap or a 60 ms round trip. No promise bounds it, and the
  cause was not examined. `cluster_power_loss.json` has no startup limit.

## Harness

Each of these makes a check or a client more lenient, so each needs a second reader.

| Defect | Found by | Fix |
| --- | --- | --- |
| Clients drew nodes that had been dead for minutes. With 3 of 7 cabinets gone, that alone gave 10 violations | `successive_losses` | A host silent for 10 s is not drawn. The run then had none |
| P15 ignored the 6 s that a joining viewer fetches at once | The 48% surge, where nodes measured up to 133% | Count it as demand |
| A playing viewer stalled until a second join succeeded, or forever on refused history | `uplink_overload` | Keep the variants, step down, skip ahead |
| P7 and P9 timed renditions whose playlist was refused for bandwidth | The same | That refusal is a withdrawal, except of the lowest. P7 then uses the second sync |

## Review of `RestoresFullServiceWithinFifteenSeconds`

Its precondition is that the overload changed the shedder's state at least once. It only guards against a vacuous pass,
and all 20 cases still assert full service after 15 s, also those that end during a probe. That is strict enough.
The file has one commit before this review, so the earlier precondition could not be compared.

## A report of wrong bytes that was none

One run of the outside conformance client, on a saturated machine, ended with `gamma/360p: segment 3 differs from the
reference encoder's`. Only its last lines were kept.

Four runs that froze nine random nodes of twelve for 13 s did not reproduce it. Freezing the *client's* publisher for 12 s, between
sending a frame and reading its acknowledgement, gave the same line. The session had timed out with 200 frames saved and 199
acknowledged, which P7 allows, and `session_closed` said so. That client builds its reference from the acknowledged frames alone. Built
from the 200 frames sent, it matched all four renditions byte for byte. The original run cannot be shown to be this case.

## A primary behind heavy packet loss

With 30% loss in both directions at one cabinet, an independent recorder saw the live edge wait 4.03 s once in 15 such faults, and up
to 3.97 s in the others. Heartbeats are datagrams and keep the lease, while TCP backs off. Only `progress_timeout` deposes the primary,
and every record that gets through restarts it. Untried: the primary releases its lease when its oldest uncommitted record, or the oldest
committed frame that it has not received, is over about 1.2 s old. That must not move leases on a saturated uplink or a slow disk.
[Degraded links](degraded-links.md) has what was built instead.

## The independent history check

A recorder and checker that share no code with `vmesh-bench` ran 22 fault scenarios twice, on 12 nodes with divergent channels of about
100 kbit/s, on tmpfs. It detected all 14 modifications of a passing record. Neither pass found wrong bytes, a second version, a lost
acknowledged frame or a playlist that went backwards.

| Pass | Found | State |
| --- | --- | --- |
| First | A replica move and one failure stalled a channel for 6.6 s | Fixed, except as below |
| First | A new stream key got `unauthorized`; `READY 0` after `channel recover`; 503 for a number inside a pause; `overloaded` at a draining node; a last segment after 16.5 s | Fixed, and checked in the second pass |
| Second | A cabinet loss delayed the abort of a move; rebalancing deposed a new primary | Fixed. Ten runs were repeated on that build, not all 22 |
| Second | 4.03 s at 30% packet loss | Fixed: see above |
| Second | One cabinet holds a replica and the controller of a move that has just started. In nine aimed faults, 19 healthy primaries moved, and one wait was 4.40 s | Fixed: [joining a membership](joining-a-membership.md) |

Reading the code suggested one more case, which was not reproduced. A replica that catches up after a long isolation, just as the ingest node
fails, may take the copied frames for delayed ones, and close the session before its 10 s have passed. A later test confirmed this, and it is fixed.

A third pass ran all 22 scenarios on 695ba2d with a fresh seed, 20 of them at once, which overloaded the 32 cores at times. It found no
safety violation, and 17 scenarios passed. The other five were not traced or repeated:

| Scenario | Report | Likely cause |
| --- | --- | --- |
| Real video | P9: 4.05 s | The host's load |
| CPU overload | P14, P15, P17: 720p returned late, and moved | The same; the recorder itself lagged |
| Drain; membership changes | P12: 1 and 5 checkpoints reached one other cabinet | Handovers, whose successor gets the checkpoint with its lease. The ones read were within a second of a drain's start |
| Partial partitions | P17: a primary was `reassigned` and back, 3 s after the partition healed | A candidate list built from stale reports, as in the rebalancing race |

### Later passes, with one scenario per VM

Starvation had made those five impossible to judge, so each scenario then got its own VM: about 20 minutes and 22 core-hours a pass, and no
starved run. All five passed there on the same product code with the same seed. The check also grew to 48 scenarios, and most new bugs came from the new
ones: partial partitions and packet loss, also during drains and replica moves. Each pass had a fresh seed.

| Build | Passed | Found | State |
| --- | --- | --- | --- |
| 24d3b31 | 24 of the first 26 | A new writer adopted a tail that only an unreachable replica held (7.16 s). A lossy ingest node kept its broadcaster (5.16 s). At 50% loss, 7.06 s. Controllers marked healthy nodes down in turn | Fixed: [degraded links](degraded-links.md), [control plane](control-plane.md#partial-partitions) |
| c171133, 0774b5e | 24 and 28 of 29 selected runs | A successor could not leave a second lossy link (4.96 s); 4.36 s at 90% loss; `overloaded` from a removed node | Fixed |
| f1ca743 | 47 of 48 | Eight moves to one cabinet, against a bound of 7 | The checker counted `cpu_overload` moves between healthy nodes as takeovers, and is corrected. Five of them did reach one node within 0.75 s and overload it, because separate primaries accept the same offer. That is left |
| f960440 | 48 of 48 | Nothing; the longest wait was 3.38 s. The simulator beside it found seeds 827985 and 55714 | [Fixed](simulator.md), and [made rarer](degraded-links.md#almost-total-loss) |
| 2e2ae5a | 46 of 47, without the soak | With one cabinet's egress policed to 60 kB/s, a controller marked a healthy node down twice in 0.5 s. The simulator failed two degraded-link seeds | Open. The first is probably the partial view again: the policed controller could still write to etcd, while nobody heard its summaries. [The seeds](degraded-links.md#open-a-late-release) |

No pass found wrong bytes, a second version, a lost acknowledged frame or a playlist that went backwards. Two of five runs of 100,000
simulator seeds found a bug that loses a segment, each in one seed, so a clean run of that size is weak evidence of absence. One backfill fix followed the last pass.

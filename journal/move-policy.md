# One move policy

It replaces the rules of [degraded-links.md](degraded-links.md), and the starvation thresholds of [cpu-overload.md](cpu-overload.md).

## Problem

At 1% loss on every link, 0.2.0 moved 16 leases in 68 s without a fault, and 77 at 3%. Each of its three release rules asked only whether *this*
link was bad. None asked whether another was better, so after a failover healthy writers released in turn. Each rule had its own exemptions, and there were
four hold-downs and two counts of release copies. Two simulator seeds still fell between the rules.

## Who decides

**The replicas** (not built). They see the lag, and a quorum of them could end a lease with no message over the bad link. But they cannot
see an ingest node's lag, since missing frames may be a slow broadcaster, and they cannot see an encoder's queue. Two of the three cases would need a second policy.

**The holder** (chosen), with evidence from the others. A standby's own link estimate is stale, because its links are idle: when all links go bad at once, every
standby looks better. So each heartbeat reply also carries the replica's best link to a peer replica, which always has traffic, and no node counts as better than that.
If replies stop arriving, the last figure stays, which is the right default: then this node's link is the bad one.

## The budget

The old rules fired at 300 and 500 ms, below the lag that a 500 ms outage causes, and so needed to tell an outage from loss. With the lease
duration as the budget, an outage that the lease survives never reaches it, and every exemption goes: outage recovery, slow disks, silence. A slow disk
makes lag but no link delay, so nothing is better. The price is that a stalled link is left after 760 ms instead of 300 to 500.

I feared that an ingest node and a primary in one bad cabinet would take twice that, in series. The backlog is counted in frames, though, so
it is over the budget as soon as the new ingest node commits its burst, and only the 100 ms of the trend remain.

- **Wrong guess:** "not shrinking" as "no new minimum since the lag passed the budget". A burst rises through the budget and then falls for a long time above it.
  The lag is now compared with the highest value of one period earlier.
- **Wrong guess:** the penalty adds to the budget. A second, real fault at the successor then waited 1.2 s. The gain is now the whole lag, so the second move is on
  time, and the third waits for 1.5 s of lag.
- In a joint phase, the new member's silence made every link look bad, and two tests moved the ingest node. Only the old set counts.
- At 10 frames/s, the frame in the encoder was 100 ms of "lag", which made an outage's backlog look like starvation. One frame is now subtracted.

## What the packet-level simulator found

Five of 4,000 `--degraded-link` seeds missed P9, all with a rate limit and a 500 ms queue, and none with loss alone.

- In each, the release reached one healthy replica late. The successor waited one retry for that replica's grant, was refused, and adopted a tail that only the
  replica behind the bad link held. A candidate with a quorum now says so, and the third replica then grants at once. One of 6,000 seeds remained.
- That one (4556) was the series after all. Only the outbound direction was limited, so the primary had no backlog, and its own wait began when the ingest node had
  moved. Its release then spent 500 ms in the queue. The excess of a node's round trip over the best link now counts as lag. It is 0 on equal links and in an outage.

## What twelve VMs found

With real encoders at 1% loss, 21 and 23 leases per run moved for `degraded_link` just after a takeover, and each such move cost about 400 ms. The
simulator and the runs with timer encoders had shown none. A successor starts with a backlog above the budget. While its burst of frames arrives, that does not shrink for 100 ms,
and 130 ms in transit already counted as a worse link. The network must now have used half of the budget.

One `cpu_overload` move per run showed a flaw in the trend: at the first moment that a period had passed, the only older sample was the one at which the rising burst crossed
the budget, so a backlog that fell from its peak looked constant. The comparison is now with the whole first half of the period.

## Nodes at their CPU quota

`small_disks` with 0.15 cores per node is past its capacity. 0.2.0 degrades there: 8, 9 and 19 moves in 30 s, and no rebuffering. The new build collapsed. Each row adds one change, in single runs on a shared machine
unless three are given.

| Change | Moves | Rebuffering |
| --- | --- | --- |
| Heartbeats overtake other messages at the receiver | 63, 53, 44 | 27, 13, 27% |
| The reference link is a quorum's recent peak, not the best of the moment | 50, 61, 49 | 21, 14, 24% |
| The transport does not count a late peer as a queue | 32 | 31% |
| Probes, lease requests and vacancy notices back off | 36 | 14% |
| A frame that is late to arrive is no evidence against the link | 19 | 7% |

I first blamed the selection of the best link, which changed nothing measurable. Counting messages by type showed the real loop: a starved node's reliable messages wait in its inbox while its heartbeats and transport acknowledgements are on time. Every
timeout that derives from the link then fires at once: 61,000 lease replies in 30 s, and four times the frames. The link estimate [now includes that delay](processing-delay.md), and the budget grows by it. That entry also shows that a rate limit on every link still moves leases.

## Faults of my own that 60,000 seeds found

- **Two holders of one epoch** (38514). A replica that started from stale evidence granted an epoch twice. Its old incarnation voided the grant, but after reconciling it *repeated* the grant, as a replica does for a lost
  reply. The model never repeats a grant, so it could not see this. A reconciliation now forgets the token.
- **A frozen echo** (13923, 51771). The session kept the reply with the highest send time, and a delayed reply to a previous boot had a higher one than any new heartbeat. It now keeps the last to arrive.
- **A hung primary won its own succession** (28675, 38917), since a holder that one replica has fenced asks again at once. A lagging one no longer does.

## The release

Copies of a release were a guess at the loss rate. The liveness session repeats it in each 10 ms heartbeat until the replica echoes it. Forwarding
between replicas went too.

The replica used to subtract a heartbeat's queueing time, from a running minimum of the clock offset. An echo of the replica's own clock needs no state, and also
ends the lease of a holder that hears nothing. Counting the lease *from* the echo would cost a round trip of the outage margin, because the
first heartbeat after an outage has an old echo. So only the age beyond a third of the lease is subtracted.

## One offer, several primaries

A standby now reserves cores when asked, and the primary releases only after its answer. That costs a round trip on a path that is not urgent,
and also proves that the standby is alive.

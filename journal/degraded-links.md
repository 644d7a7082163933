# Leaving a lossy or congested link

## Problem

A lease is renewed by datagrams, but records travel over TCP. Under packet loss the datagrams keep the lease while the
streams back off. The only other rule was `progress_timeout` (2 s without a commit at an ingest node), and every record
that got through restarted it. The independent history check saw the live edge wait 4.03 s at 30% loss, which looked
marginal. A sweep showed that it was not.

All real figures here are the longest wait of any probe during one fault of 7 or 8 s at one of six cabinets, with 12
nodes on one busy machine. The normal wait is 2 s, and the limit 4 s. Each cell is one or two faults, not a distribution.

| Loss, both directions | 5% | 10% | 20% | 30% | 40% | 50% | 60% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, 100 kbit/s | 2.21 | 2.38 | 2.57 | 2.75 | 4.91 | 6.71 | 3.60 |
| After, 100 kbit/s | | | 2.35 | 2.29 | 2.30 | 2.30 | 2.33 |
| After, 2.9 Mbit/s, MTU 1,500, clients lose packets too | 2.29 | 2.30 | 2.29 | | 2.29 | | 2.51 |

Loss in one direction reached 3.41 s before, and 2.56 s after. Most of the 2.3 s is the probe's 300 ms before it asks a second node.

The simulator had missed the fault, because its noise drops whole messages on every lane alike. With streams that back
off while datagrams pass, 142 of 300 seeds failed before, and none of 3,600 after.

## Options

**A limit on lag, at the replicas** (not built). It must exceed what a 500 ms outage causes, about 900 ms. The ingest
node and the primary can be in the same cabinet, and their lags add: 1.8 s of the 2 s that there are. It also cannot tell
the network from a slow encoder or disk.

**Leave any lossy link** (not built). At 1% loss it would move leases that are not late.

**Lag and evidence of loss, at the writer** (chosen). The writer sees which heartbeats were answered. An outage leaves
one run of unanswered ones, loss leaves many, and slow disks, encoders and dead replicas leave none. With that evidence the
lag limit can be 300 ms. At 20 heartbeats a second, three gaps would take most of a second, so a writer that is 100 ms late
and has seen a gap sends one every 10 ms. A healthy writer sends nothing extra.

Releasing was not enough by itself. These were found by reading, and each has a test:

- The release can be lost too. It is sent 12 times if there are gaps.
- A replica in the lossy cabinet usually has the longest tail. A successor that adopted it had to wait for a copy over the
  same bad link. The history check found this independently in a one-way partition (4.86 s). Any quorum's tail is valid,
  so the candidate prefers the two replicas outside the previous holder's cabinet.
- A healthy primary may read its frames from the lossy replica. It now changes its source.
- If every link is bad, moving only adds delay. The next holder stays for 10 s. That hold was unconditional at first, and
  the history check aimed a second loss at the successor 2 s after the first had healed: 5 of 5 pairs took up to 4.96 s. One healthy second now ends it.
- At 90% loss a replica can miss all 12 copies. The history check saw the first standby's request fail, and the old holder then compete
  with it (4.36 s, once in 6 runs). The old holder now abstains for 1 s. That was not the whole cause: see below.
- An RTMP or SRT sender cannot resume elsewhere, so disconnecting it loses frames. It stays.

## Almost total loss

The simulator drew loss rates up to 60%. With 60% to 99%, 12 of 1,000 seeds violated P9. When about 4% of the round trips succeed, a
writer's 100 heartbeats a second still renew its lease, but three gaps need four replies in the window, and it rarely has them. It then
waited for the 2 s commit timeout. A primary whose ingest node shared its cabinet also had no lag until that node had moved, so the two
detections added up.

A lower gap count would mistake a flapping link for loss. Instead, a writer releases when two replicas have answered no two
*consecutive* heartbeats for as long as a lease takes to expire, with or without lag. After an outage the second reply follows the first
by 10 ms, so no outage that a lease survives by more than that is affected. At the periodic rate, 60% loss often gave no such pair either, which
moved a writer that had no lag and failed its test; heartbeats now speed up after half that time. None of 4,000 such seeds fails, and the profile now draws up to 99%.

One of the next 5,000 seeds still failed (32056, 79% loss). One healthy replica had missed all 12 copies of the release. The other woke the
standbys, whose requests it then refused for 630 ms, and they kept colliding after that. More copies would leave together, and a real link
loses packets in bursts. So a replica now forwards a release to its peers, over links that are healthy. If both miss it, no standby asks
early, and the lease just expires.

That expiry can still be too late. Seed 55714, one of 10,000, had 96% loss: a lucky pair of replies delayed the release to 1.4 s, both replicas
missed it, and two standbys then split the vote. A writer on such a link now sends 64 copies. That makes the case about 70 times rarer at that
rate, and does not remove it, so docs/guarantees.md states it.

### Open: a late release

Two of the next 10,000 seeds miss P9, and in both the primary never releases. Seed 76571 has 66% loss each way, so 12% of round trips
succeed: probably too few for three gaps on two links, while an occasional pair resets the other rule. In seed 71201, at 93%, a pair
arrives 10 ms before that rule would fire. Both rules are thresholds on rare events, and the range between them is thin. Untried: replace
both with the share of answered heartbeats since the end of the window's longest gap, which an outage leaves near 100%.

## Congestion without loss

I expected a narrow link to show as loss, or to expire the lease. With a cabinet limited by HTB to 1 to 40 Mbit/s, that was
true for a queue of 50 packets (at most 3.25 s). A queue of 2,000 packets drops nothing:

| Version | Longest wait in 8 faults with that queue |
| --- | --- |
| The loss rule alone | 9.81 s |
| Also release at a lag of 700 ms | 4.92 s |
| At 500 ms, and queued heartbeats do not renew | 4.14 s; the other seven at most 2.80 s |

The rule without loss needs its own exemptions: 1.2 s after an outage or a takeover, and a slow disk.

- **Wrong guess:** to exclude disks, the first version measured only until a replica had *received* a record. 27 of 1,000
  simulator seeds then failed, where the records arrived and the acknowledgements trickled. Replicas now report a slow
  disk, and the writer measures until the commit.
- **Queued heartbeats.** A writer had given up its lease, but its old heartbeats kept leaving the queue and renewed it for
  another 1.3 s, with the release behind them. A replica now subtracts the growth of a heartbeat's delay. That needs no
  synchronized clocks, only the smallest recent difference between them, and the holder's own lease still ends first.
- **What remains** is the 4.14 s. The ingest node refused its broadcaster 1.1 s into the fault, but the error waited in the
  same queue, behind keepalives that kept the client from timing out. Only a client that limits the age of its
  unacknowledged frames could leave sooner.

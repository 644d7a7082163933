# Control plane: sharding, failure detection and the store

Figures are from real controllers, a real three-member etcd and the real peer transport on one
32-core machine. Unless stated, the nodes are stand-ins: the real agent, 40 to a process, with
replicas that report active at once. Other work shared the machine, at load averages of 6 to 146.

## One key per change, and no coordination

etcd's leases need at least 2 s and restart at each election, and its locks give no mutual
exclusion. So every change is a compare-and-swap of one key, derived from the stored record and
current reports. That gave three things for free: a write with an unknown outcome needs only another
read, any controller continues a half-done repair, and each revision names one key, so a revision is
a cursor for paging the directory.

With 1,000 nodes, 1,250 channels and 8 controllers: 1,249 creations by 32 clients through one
controller took 14 s. An idle controller then used 6 to 9% of a core and 25 MB, and wrote nothing in
10 s. After the silent loss of a cabinet with a controller and etcd's leader, a creation took 1.4 s,
its 40 nodes were suppressed at 4.4 s, and its 149 replicas were replaced at 29 s.

## Should a creation read before it writes?

etcd loads every key of a range before it filters by revision, so a poll first reads the revision
alone. During a burst of creations each poll is still a full scan, and each creation waits for one.
One run through all 8 controllers took 71 s, with 7 refusals, and I guessed that these scans were the
cause. The compare-and-swap makes the read unnecessary for safety, so I removed it and alternated:

| Variant | Time for 1,249 creations | Refused | etcd CPU | Most takeovers between two cabinets (even share 8.3) |
| --- | --- | --- | --- | --- |
| Read first | 10.7, 16.0, 7.5 s | 0, 0, 0 | 22, 22, 18 s | 13, 12, 12 |
| No read | 46, 95, 5.1 s | 3, 25, 0 | 22, 30, 12 s | 14, 15, 18 |

The guess was wrong: the slow runs remained. And without the read, controllers place from older
copies, which breaks the takeover bound of about 14 until rebalancing catches up. The read stays.

The slow runs happened on a starved machine, where controllers' ticks were up to 1 s late. Reading
the agent for a feedback loop found one: a node that answers late fails over, asks the next
controller for the same page, and so gets more work. A report now asks for no changes while an
earlier one is unanswered. Three runs then took 4.1, 4.4 and 6.0 s with no refusal, but at a load
average of only 30, so they do not show that this loop caused the slow runs. At that rate the eight
placers reached 15 takeovers between two cabinets even with the read, measured before rebalancing.

## Not declaring nodes down on stale information

A controller that is cut off sees every node as silent. "It cannot write anyway" is false: it may
still reach etcd. Each guard, disabled alone in the deterministic tests:

| Guard | Without it |
| --- | --- |
| Hear most cabinets | 2,534 false `node_down` writes from four 30 s isolations, as controllers undid each other |
| Restart observation after a pause | No test failed, because long pauses also lose the majority. A sweep of 1 to 5 s pauses, added for this, gives 5 false writes |
| Wait 2 s after the owners change | No test fails. It stays as slack for nodes that need several attempts to find a controller |
| Controllers start repairs 500 ms apart | They choose the same idle target, and the test for one repair per node fails |

## Placement

The order of criteria matters more than their weights, so a score is a tuple. The takeover bound
comes before CPU, because when CPU is short every node is overloaded and the bound would be lost.
For 1,250 channels on 25 cabinets of 40, one placer gives at most 9 takeovers between two cabinets
(even share 8.3), one per node, 1.92 cores on the busiest node after any loss, and no role off its
slot.

Any controller places a new channel, instead of forwarding each rendition to its cabinet's owner.
Concurrent placers then reached 13, and the cabinet owners' rebalancing brought that to 11 within
12 s. Rebalancing is needed anyway, since each failover changes a rendition's cabinet.

## Replacing a replica

The joint phase is also abandoned when a *remaining* member goes down. The new member reconciles with
both, so it could never finish, and the joint quorum would keep the channel stalled even after the
old member returned.

### A planned move and a second failure

While {A,B,C} becomes {A,B,D}, D needs A and B to reconcile. If B fails first, the new set has no majority, although A and C work. The
controller aborted when B was marked down, and the live edge paused for 5.3 to 6.6 s.

| Option | Assessment |
| --- | --- |
| D reconciles with A and C instead | Needs no controller, but is unsafe by itself. A record can commit on B and D under the final set while A and C still have the joint one. If D's disk then rolls back, A and C vouch for it, and A and D form a quorum without the record. D would have to reconcile again on leaving the joint phase |
| Abort every move after 1 s | A slow disk would never complete one |
| **Query the replicas every 250 ms in the joint phase, and abort after 700 ms of silence** | The longest pause was 2.84 s. It still needs the owner and etcd |

The leases then still expired, and 31 healthy primaries moved in one run of paused replicas. A majority of the old set prevents every
grant, so it now extends a lease by up to 1 s, and none moved. Unlimited, it would keep a holder that cannot reach the new set.

The queries were later replaced by a safe form of the first option: see [joining a membership](joining-a-membership.md).

The changed timing exposed another bug in maintenance seed 40: replicas dropped a lease release that crossed a membership change.

### Removing several cabinets

The takeover bound counted the cabinets being removed, and outranked suppression. With two of five leaving, the others could hold only
about three quarters of the first standbys, and 15 standbys stayed forever in the new test. Drained nodes now have no share.

## Replacing an etcd member

The lost member is removed first, then a learner is added and promoted; the cluster had two voters for
about 2 s. The replacement listens at the controller's own address, so it needs no extra
configuration, and a firewall rule for the controller covers it.

Three successive cabinet losses replaced all three original members, and the cluster then restarted
from its data in 0.8 s. Of the three removed members, two exited within 8 s of the heal and one kept
running, harmlessly. Those runs found two defects:

- Every controller promoted the learner at once, and Raft dropped the concurrent changes. Now only
  the learner's cabinet does.
- A restarted controller was ready before it had listed the members. Readiness now waits for that.

A local etcd connects from 127.0.0.1, so a cut member may still exchange traffic. I cut the leader's
cabinet with rules that block its addresses entirely, and with rules that leave 127.0.0.1 open. A
creation started at the cut succeeded in 2.4 s under both.

## Two races that an independent history check found

- **A cabinet loss suspended the abort of a replica move.** The lost cabinet's controller times out after 2 s, and every controller
  then declares no failure for 2 s more. A move that had just started stalled its channel for 4.3 s. Ending a joint phase is a
  compare-and-swap that declares nothing, so it now continues during that delay. A new owner can abort a healthy move before its first
  replies arrive, which costs a retry.
- **Rebalancing deposed a new primary.** A draining primary's lease went to the second standby. Reports still named the old holder, and
  the rebalanced list dropped that standby. The standbys of a draining primary are no longer rebalanced. The same race remains, for one
  report interval, when a primary and its first standby fail together; it costs one more move.

Both fixes were too shallow, and are removed. The next check lost the cabinet that held a replica *and* the move's owner (8 of 9 aimed
faults stalled, P9 4.40 s, 19 healthy primaries moved), and saw a primary deposed after a partial partition.
[Joining a membership](joining-a-membership.md) replaces the first.

For the second, no list that a controller builds from reports can be sure to contain the holder. So the holder no longer obeys its
removal: it keeps the lease, its next report puts it first again, and it drops the role only once it has lost the lease. Planned moves
never relied on the removal, since they use `Handover` or a drain. The cause `reassigned` is gone.

## Partial partitions

The independent check cut one cabinet from two others, with etcd still reachable through a third. In 45 s, controllers marked healthy
nodes down 328 times, and up as often. Owners are hashed over the controllers that each one hears, so a cabinet had two. One heard its
reports and the other did not, and their writes succeeded in turn. My claim that two owners cost only a failed compare-and-swap assumed
equal information. After four such faults, five of six cabinets were suppressed, and joins had no backup variant.

| Option | Assessment |
| --- | --- |
| Count one penalty per episode | Hides the symptom; healthy nodes are still suppressed |
| Relay other controllers' summaries | Sixty times the summary traffic, and the forwarded channel reports are still missing |
| **List the heard controllers in each summary; one that misses any gives up ownership** | About 1 KB per summary at 60 controllers. All owners then have the same view |

A single faulty cabinet always leaves an owner: the controller that vouches for it hears all the others too. A summary vouches only for
controllers heard in the last second, so a real failure, which takes 2 s to time out, makes nobody give up. Separately, a join now
offers a suppressed backup if no other exists.

## A controller on a policed link

With one cabinet's egress policed to 60 kB/s, a controller marked a healthy node down. Every guard above judges the controller's own view, and a
view can be wrong in two ways that none of them sees: the owner misses the summaries that carry a node's reports, or the node reports to a
controller whose summaries nobody gets.

| Option | Assessment |
| --- | --- |
| Give up ownership when the link estimate shows loss or queueing | Needs a threshold, and all uplinks lose 3%. It does not cover the second way |
| Require a second controller's agreement in its summary | Travels over the same bad links, and a controller that hears no other cannot tell whether it is alone |
| **Ask a late node directly, and write a suspicion to etcd a second before the mark** | Chosen. Whoever can write the mark has first given every controller that hears the node the time to clear it |

The simulator first showed nothing in 600 seeds, because its lossy link also cut the controller off from the store, which TCP does not. With the
store spared, 1 of 600 seeds marked a healthy node down, and none does now; 163 of 177 suspicions were cleared. Removing the query or the
clearing alone fails one deterministic test each. Twelve real nodes, with one cabinet's datagrams policed to 60, 20 and 5 kB/s for 20 s each, had no mark (one run; the old code was not run). A real loss costs one more write per node. The 2 s wait
after a change of owners no longer applies to nodes, so the mark comes no later.

The agent's and the isolation monitor's timeouts do not use the link estimate. They wait for a controller's process, which a link's round trip
does not bound, and the agent's doubling was tuned against a [congestion collapse](congestion-collapse.md) that was not measured again.

# Delivery sets

## Problem

Joins went to the cabinet's two relays only below 50% utilization, and otherwise stayed where they entered. With busy uplinks every node thus fetched nearly every rendition: 1,461 at full size, by computation.
A subscription costs packets whatever its bitrate, so this is the largest waste in a fleet.

**The limit.** With 500 viewers per member and at least two members, 3,333 Zipf viewers per node need 7.3 channels there, or 29 renditions.

## Who knows the size of a set?

| Option | Verdict |
| --- | --- |
| Send the channel's total audience down the tree, and compute the size | Not built. It lags by about 10 s, a relay that does not watch never hears it, and it says nothing about one region |
| No size: take the first member that is not known to be full | Not built. The knowledge must expire, and a router with one join a minute would then never get past the first few members |
| **Each relay learns it from the members' answers** | Chosen. A member states how full it is. Relays may disagree, which costs only another attempt, since every set is a prefix of one order |

A first version let any full member enlarge the set. While an audience grows, the older members are always full: 3,000 viewers ended on 40 nodes, and on at most 12 once only the newest members counted.

## A raid

A viewer that stays at its entry node needs no second connection, and no router. So a raid takes every node, and steering shrinks the set afterwards.
The entry node cannot detect one in time: at 10 joins a second, any threshold that it reaches within a second is also reached by chance at 4. The router sees the whole cabinet, and needs 0.35 s.
The first version counted at the entry node, from 3 joins a second, and counted viewers that joined again. [That fed a collapse](rejoin-collapse.md).

## Comparing loads

The first version compared a member with the entry node, which is one sample, and only above 70%. Each request now states its sender's load, so a router has its cabinet's mean for free.

Simulated with 80 nodes in 20 cabinets, 100 channels and uplinks 80% full; one seed each:

| A member is busy above: cold set; popular set | Renditions: mean, maximum | Busiest over the mean |
| --- | --- | --- |
| 50% and the mean + 7; 50% and + 3 | 46.9, 86 | 1.10 |
| 68% for both | 52.3, 109 | 1.12 |
| 50% and + 10; 50% and + 1 | 42.5, 69 | 1.13 |
| 50% and + 7; 25% and + 3 | 43.6, 71 | 1.10 |
| 50% and + 10; 25% and + 1 | 38.9, 65 | 1.13 |
| The first row, with growth by 15% and a join counted for 3.5 s instead of 6 | 46.7, 83 | 1.12 |

Chosen: 50% and + 8; 25% and + 2. With + 10 the busiest nodes reach 91 to 92%, where they withdraw a rendition.

**Wrong guess:** that sets were too large because they overshoot, and that balancing later would keep them together. Neither helped. Popular channels had filled the nodes that cold ones needed later, which then took substitutes.
Where the viewer threads bind, all sets use 60% and + 8. That is a judgement: their utilization is noisy, and the simulator has none.

## Measurement

    vmesh-fleet-sim --cabinets 24 --nodes-per-cabinet 10 --channels 300 --viewers 800000 --raid-viewers 10000 [--regions 24]

**Simulated at a tenth of the fleet,** with one seed and one run each: 3,333 viewers per node, who join within 30 s, and uplinks 80% full.

| | Renditions: mean, maximum | Busiest over the mean | Messages/s per node | Peers per node | Renditions after a cabinet's loss |
| --- | --- | --- | --- | --- | --- |
| First version, one region | 141, 310 | 1.15 | 633 | 83 | + 27 |
| This design, before the table above | 52, 131 | 1.10 | 339 | 51 | + 0.7 |
| **One region** | **47.7**, 86 | 1.09 | 277 | 49 | + 0.9 |
| A region per cabinet | 150, 180 | 1.04 | 388 | 63 | + 0.6 |

The rows are not quite alike. In the first, a lost cabinet's viewers joined again, and pushes did not count toward admission; they now move to their backups. The last two also have the relay's later savings in messages.
No join was refused. The raid is on 2 nodes at its start and on 188 after 1 s. No node served more than 47 peers for one channel.

**Links.** Joins use exactly 32 peers per node: its cabinet's 9, and the 23 of its slot. At full size that is 98. On real hosts, the 26,000 associations of a tenth did not change with the routing, so joins are not their main cause.

**The default is one region.** On real hosts the first version with it had 8,500 subscribed renditions and 183,000 packets a second, against 19,600 and 265,000 without sets. Its cost is that 62% of the simulated viewers are served in another cabinet, against 0.4% with a region per cabinet. The sizing counts them on the uplink anyway.

## A cabinet's loss

A cold member's viewers all have one backup. At a tenth, the busiest node then has 1.12 times the mean, and 3.4% of all viewers lose their top rendition, in a fleet that is 85% full.

**Failed:** spreading a busy member's backups over a set of three times the size. With 80 nodes whose survivors are 69.6% full, the busiest had 1.25 times the mean instead of 1.24, and nodes fetched 47.5 renditions instead of 41.6.
Neither run withdrew a rendition (P15). The wider backups remain only for a member that is 25 points above the mean, as in a small cluster with one channel.

## Shrinking

The steering server is a viewer's backup, and knows no audience. It asks its router for a member with room as if for 16 viewers, and moves that many from outside a set of twice the size.
In a test, 600 viewers that a raid has left on 120 nodes are on at most 12 after 3 minutes. Three mistakes kept them on 78, 24 and 15:

- The plan lasted one poll interval, so a server's only viewer triggered it, and never saw it.
- Only the older members could shrink a set. They were the ones that the moved viewers had filled.
- A node with 125 viewers took the channel for one that is everywhere, and stopped asking.

## A join's cost

Six nodes, 200 connections that repeat a join at one of them, one run each on a busy host: 79 µs of CPU per join in 0.4.0, 80 with two cores, and 91 now. So the [fall by a quarter](two-cores.md) is no cost per join;
the delivery threads' lower priority and the spacing of barriers remain as causes. The profile is flat: no function of ours has 2%.

## A blocked delivery port

Probing each backup would add a link to every node that might be one: about 440,000 at full size, by computation. The node already detects the silence, so it reports it, and the controllers put it into the directory. That also takes it out of the relay trees.

## What stands in the way

- The full fleet was not simulated. Its start alone takes 4 CPU minutes, and I estimate 100 for the run.
- The maximum is 1.8 times the mean. I did not trace why.
- Startup. A routed viewer opens a connection across the network, and 2% of those lose a SYN or its answer at 1% loss, which costs 1 s. The p99 is thus over 1 s once half of the viewers are routed or enter remotely.
- A set in another region than its steering server, as with a region per cabinet, shrinks only as its viewers leave.
- A player that times out once stays at its backup.

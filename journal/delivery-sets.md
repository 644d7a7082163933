# Delivery sets

## Problem

Joins went to the cabinet's two relays only below 50% utilization, and otherwise stayed where they entered. With busy uplinks every node thus fetched nearly every rendition: 1,461 at full size, by computation.

## Who knows the size of a set?

| Option | Verdict |
| --- | --- |
| Send the channel's total audience down the tree, and compute the size | Not built. It lags by about 10 s, a relay that does not watch never hears it, and it says nothing about one region |
| **Each relay learns it from the members' answers** | Chosen. A member states its own viewers. Relays may disagree, which costs only another attempt, since every set is a prefix of one order |

**Wrong guesses.**

- I let any full member enlarge the set. While an audience grows, the older members are always full, so every join that drew one would have enlarged it again. It now takes two in one search, the second among the newest.
  The test with 3,000 viewers found them on 40 nodes, and at most 12 after the change.
- I kept the rule that an entry node serves a channel itself from a few joins in 10 s. In the simulation below, that put the top 15 channels on every node: 93 renditions per node with one region, and 117 with twelve.
  It now takes 3 joins a second, where routing them would load the relay.

A member that refuses for its load does not enlarge the set: if a fifth of all nodes were busy, every cold channel would grow without bound. It compares its room with the entry node's, which is a free sample of the fleet.

## Measurement

    vmesh-fleet-sim --cabinets 12 --nodes-per-cabinet 5 --channels 75 --viewers 200000 --cohort-size 1 --ramp-s 60 --uplink-gbps 12 --no-cabinet-loss --regions N

Simulated, with one seed: a fortieth of the fleet with the full 3,333 viewers per node, Zipf popularity, and uplinks two thirds full. Nobody leaves. There are 300 renditions.

| Regions | Renditions that a node fetches: mean, maximum | Busiest node over the mean | Viewers in another cabinet | Messages/s per node |
| --- | --- | --- | --- | --- |
| None: relays below 50% | 245, 263 | 1.06 | 0 | 909 |
| One per cabinet | 65, 77 | 1.10 | 0 | 543 |
| One | **39**, 73 | 1.22 | 57% | 496 |

The smallest channel here has 540 viewers, so this says little about the long tail of 3,000 channels, where one region gains most.

## The busiest member in a raid

`SpreadsARaidWithoutRefusal` sends 10,000 joins to 120 nodes in 2 s. Its first bound, 550, was a guess, and failed once an entry node routed 30 joins. The second, 633, added all 83 joins of an entry node to that guess.
The design gives this:

| Term | Viewers |
| --- | --- |
| A member admits routed joins up to | 500 |
| Its count of them decays with a time constant of 6 s, and an entry node routes for 30/83 of the 2 s | 60 |
| It serves its own later joins, as every node does | 53 |
| Bound, which the test now computes | 613 |
| Measured: six members have 566 to 606, and 109 nodes have 52 or 53 | 606 |

The system is unchanged. The decay hands a viewer over from the count of joins to the count of segment requests. Utilization, not the 500, protects a node from overload.

## What is open

- **The default is still no region.** A region per cabinet keeps every viewer in its cabinet too, and fetches a quarter as much, so it should replace the 50% rule. It has not run under the overload scenarios, or with real processes.
- With one region, the busiest node exceeds 1.15 times the mean. The margins are first guesses, and apply only above 70%.
- Steering does not move viewers out of a set that has shrunk, and a replacement backup is a random node.
- 500 viewers per member is the same for every bitrate and node.

# 30,000 channels and the loss of a zone

The target: 2,400 nodes in ten zones; 30,000 live channels, 90% on demand; 3,000 starts in 10 s; a raid of 100,000 viewers in 4 s; and a zone's loss.
Every figure here is one run on a shared machine with a load of 60 to 200 on 32 cores. Simulated times are exact for seed 1.

## Why the simulator runs it in parts

A channel sends 130 messages a second at 2 frames/s, and the simulator spends 60 to 80 µs on each: its profile is flat, and mostly cache misses. So 30,000 channels need about 13 CPU hours for 150 s, and their 2,400 directories 60 GB.

| Part | Production code | Model |
| --- | --- | --- |
| One of the 40 slots: 60 nodes, 750 channels | Nodes and controllers | A channel's roles share a slot, so a node has its full load. The network has 10 ms and no loss. A new replica copies one minute, not ten |
| The whole control plane: 2,400 nodes, 30,000 channels | 60 controllers | Nodes are stand-ins without media, which copy ten minutes at the production bitrates. etcd has no limit |

**A modelling error.** I first gave the 2 frames/s ladders the production's cores, by 15 times the cost per frame. Placement assumes 30 frames/s until a channel reports, so it saw 13 cores per ladder, and corrected 29 starts.
The slot's run below has that error, which only makes its placement worse. The stand-ins report 30 frames/s.

These runs precede the changes below, except for the scattered loss.

| Phase, s | Part | Count | Half | 90% | 99% | Last | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A tenth start in 10 s: first acknowledgement | Slot | 75 | 0.05 | 0.05 | 0.06 | 0.06 | 1 |
| A raid of 2,500: a join lists the ladder | Slot | 1 | | | | 1.5 | 6 |
| A zone's loss: worst delay of a watched rendition with a role there | Slot | 802 | 0.05 | 0.29 | 0.66 | 1.09 | p99 2 |
| The same for six cabinets of different zones | Slot | 636 | 0.04 | 0.26 | 0.65 | 1.04 | |
| A channel is repaired | Whole | 23,028 | 5 | 84 | 104 | **152** | 120 |

- **The whole.** Creating 30,000 channels took 19 s. The 3,000 starts caused 7,800 writes, and no correction. The zone took no quorum, and 12,068 leases: at most 231 went to one cabinet, against a bound of 337, and no node then ran over 1.92 cores of encoders.
  The repair made 72,000 writes of channels, sent each node 19 MiB of records, and copied 4.4 TB. A controller holds 108 MiB.
- **The slot.** No live edge waited over 2.8 s. It has only 60 nodes, so its fan-in of 59 says nothing about the limit of 128.
- **Six scattered cabinets** took the quorum of 10 of 750 channels. All resumed 0.7 s after the power returned, with no wrong segment. One cabinet took 13 leases, where P17's formula for a single loss gives 12.

**The repair's limit** is 24 s until a replica counts as lost, and 61 s for a node's even share of 2.0 GB at 32 MiB/s. Half of the channels lose only standbys, and are done in 5 s. The last were on nodes that got up to 4.2 GB,
because a replacement went to the node with the fewest repairs, and a ladder has twice the bytes of a cold channel. It now goes by bytes. With 120 stand-ins, the last then took 105 s instead of 116; with 180 in 60 cabinets, 117 s. The whole takes 96 CPU minutes, and was not run again.

## Delay started ladders, which added delay

On 48 real hosts at a tenth of the size, 2,576 of 2,700 cold ladders started with only their probes as viewers, and the fleet collapsed before the raid. A rehearsal with 16 nodes had shown the same once its delays rose.

A node counted one viewer for 10 s after any request. A probe that is 300 ms late asks another node every 0.7 s, so one client reached the threshold of six within 4 s.

| Option | Verdict |
| --- | --- |
| Count only segment requests | A viewer who waits for a stalled segment would vanish |
| Count the requests for each segment number | Exact, but the viewer threads report their cache hits without numbers |
| **A node has that viewer only after requests 1.5 s apart, and until 3 s after the last** | Chosen. The first viewer still starts a ladder at once, because a replica counts any subscription as one |

A saturated node also starts no ladder below four times a threshold above 1. With 12 cold channels on 16 overloaded nodes, old and new side by side, 7 ladders started before and none now. The delay's p99 was 2.3 s and 16 s, but the first omits three quarters of the segments as declared overload.
What remains: each of the three replicas may count a passing subscription, and a viewer who moves counts twice for 6 s.

The same run had five P12 reports, all for the first segments of a ladder that had just started. The probe fetches those up to 10 s late, and the check asked who was the primary then, so it now also accepts the node that wrote the segment. I did not check that against the run's logs.

## What a node holds per channel

Every node holds every record, of about 400 bytes. One log core and one delivery core were fed 100,000 records directly; times are CPU time.

| | Before | Now |
| --- | --- | --- |
| Heap of both cores, MiB | 122 | 85 |
| The same during an upload to a restored etcd | 372 | 85 |
| Longest call of the log core: that upload's start, ms | 432 | 55 to 67 |
| The same, a complete save, ms | 144 to 194 | 84 to 101 |
| The scan for unused entries, every 5 s in each core, ms | About 20 | None |
| Applying a change, µs in each core | 50 | 42 to 50 |
| A restart: log core, and then delivery core, s | 0.85, 0.63 | 0.9, 0.5 |

The worst gap was the upload: all nodes start it together, and 432 ms are two thirds of a lease. Records are now immutable strings that both cores, the uploader and the saver share; a page is parsed when it is sent, and the storage thread copies a save.
The rest of a save is the walk through 100,000 entries. Half of a change's cost is the allocator, in a fragmented heap; an arena per parsed record was not tried.

A new cluster's controllers also scanned all nodes three times for each registration, which was 80% of their profile while 2,400 nodes registered. They now do so ten times a second.

## Idle controllers

Their profile was 30% allocator and 15% lookups by id, for summaries that go from all to all. A node reports once a second, but was in both of that second's summaries, as were the 59 heard controllers. Each is now sent once.

With 60 controllers, 2,400 nodes and **no channels**, on eight cores: controllers and etcd used 2.47 and 2.66 cores, against 2.82 and 2.96 before. The goal of 3 has 3,000 channels, with which the old programs used 4.5 here, so it is not shown.
Swapping the controllers' program in one running cluster did not work as a comparison: 15 s after each restart, both used over 5.5.

## Slow hosts

Nodes now report their host's delay ([slow-hosts.md](slow-hosts.md)), and one with over twice the fleet's median, plus 10 ms, gets a new role only if no other has the room.
Treating it as suppressed would have been one line, but would replace its standbys: with a tenth of the hosts slow, that rewrites most channels whenever the judgement changes, and most often in an overload.
**The goal with a tenth of the hosts at half speed was not measured:** the machine's own steal was as large as the effect.

## What stands in the way

1. **A cold channel costs almost as much as a ladder,** because its idle renditions keep their leases and standbys.
2. **The repair has no margin.** Its last node depends on controllers that choose at the same time, and 64 MiB/s would halve the copying; its cost to viewers was not measured.
3. **Every node receives every change,** and steady replicas are reported every second. Creations among 100,000 channels were not measured.
4. **The simulator's speed.** Routing 8 million viewers needs about 140 CPU minutes, and the raid at 2,400 nodes is part of that run. It did not get past its channels' creation here.
5. **Nothing repacks encoders.** At b7321c96, `vmesh-sim --encoder-overload --seeds 2` leaves a rendition paused at 54% load: each of five nodes runs one encoder, and only the two smaller kinds fit together. Later commits pass that seed by their schedule alone.

# The relay's messages: a late barrier, and the cost of polling

## The regression

`reference_network`, cut to its first 8 losses, three alternating runs on a quiet machine:

| ms | 0.4.0 | fae409b | Limit |
| --- | --- | --- | --- |
| Segment delay p99 | 173, 177, 156 | 211, 182, 205 | 182 |
| Failover delay p99 | 832, 825, 778 | 829, 822, 935 | 902 |

The suspects were the late push of cold renditions, the 1 ms batching of wakeups, less parity on a tail, and the barrier. Listing the slowest segments of one run decided it in a minute, without an experiment.
Five of the six slowest were a broadcast's **last** segment, and four of those were listed 31 to 59 ms after the node had cached them. In 0.4.0 the last segments were listed within 1 ms of that.

A last segment is short, 0.4 s here. The barrier of a blocked reload was deferred until 0.4 s after the previous segment at an edge, and 0.8 s at a root, so it had not run yet. With 16 last segments among 480, they are the 99th percentile.
Any short segment had the same delay. The viewer link's other outliers, during a surge, occur in 0.4.0 too when the cores are shared.

| Option | Verdict |
| --- | --- |
| No deferral, as in 0.4.0 | Rejected: a barrier for each rendition and child again |
| No barrier for a blocked reload | Rejected: the viewer may have seen a later playlist than its `_HLS_msn` |
| Start it when a replica sees the last record | Rejected: that is 35 ms ahead, and an edge needs two round trips |
| **Defer by 0.1 s at a leaf and up to 0.25 s at a root, and give late reloads a second barrier 0.3 s later** | Chosen. One barrier still serves a cabinet whose players reload at once |

A segment under about 0.3 s can still wait for a round trip. A first version paced the second barrier from the last start of any barrier, which delayed a reload late in a segment. A test found that.

**The same segment is the fleet's p99.** On 20 nodes at the load per node of `tenth_size`, the p99 was 507 ms, and 181 ms without the last segments. They are all due when every viewer closes its connections through the emulator.

**Not traced:** the clean relay's p99 of 43 ms against 26. On a host at a load of 70, one run each gave 64 ms, 86 without the batching of wakeups, and 133 with early pushes. That is noise, but neither suspect showed a gain.

## The floor

P8 needs no clock, so a poll needs a request and a reply that start after it, along the path to two replicas. I looked for a poll that could provably be answered without them, and found none but an ended playlist.
A connection does not identify the viewer: it may have used another node meanwhile, or be a proxy's. So the floor is **two packets per hop and batch of polls**, where a barrier took about five: two duplicates and an acknowledgement.

A watched ladder needs, per segment, its payload, one notice from each other source, and one barrier. In `subscription_cost` the payload alone is 2.04 packets/s per rendition, so the goal of 2 is below the floor, which is about 2.6.

## Changes

| Change | Why this form |
| --- | --- |
| A barrier for which only playing viewers wait has no duplicate and no prompt acknowledgement | They have seconds of media left. A first playlist keeps both, and shares no core request with polls |
| A segment of up to 16 KiB travels in its notice | The notice and the push each carried the live edge and had parity. A larger segment gains from being listed while its bytes travel |
| A source that does not push waits up to 30 ms for the rest of the ladder | Renditions commit 3 to 40 ms apart. Pushes are never held: at full size they are 8 a second per node, beside 200 packets of the log |
| Playing viewers' polls go to the core together, every 125 ms | Half of a delivery thread's wakeups were viewers' requests. A poll also waited twice, for the previous core request and for the barrier's pacing. The batch's barriers share packets per peer |
| The responses to one input wake a viewer thread once | |

20 nodes in one region, 25 channels at 30 frames/s, 9,700 viewers of which two thirds poll, on the reference network. One run each on 11 shared cores, at a load of 70 to 100:

| Per second, at the peak | fae409b | The first three | Also batched polls, with delivery sets |
| --- | --- | --- | --- |
| Notices and pushes | 830 | 448 | 425 |
| Barrier requests | 1,243 | 1,276 | 1,047 |
| Peer packets, with those of the log | 13,775 | 11,972 | 11,655 |
| Wakeups of delivery threads | 9,445 | 7,344 | 5,281 |
| Their cores | 1.13 | 1.03 | 0.85 |
| Wakeups of viewer threads | 10,475 | 10,021 | 9,589 |
| A polled playlist, median; p99, ms | 119; 278 | 121; 295 | 121; 257 |

The median segment delay was 134, 141 and 142 ms, and 129 in a second run of the middle column. Each run draws other trees.

`subscription_cost`, one run each: 3.79 packets/s per rendition before and **3.16** after, and 0.00029 cores in both. The goal for cores was thus met before; the earlier 0.0004 to 0.0005 included the viewers' requests.

## Rejected

| Option | Why |
| --- | --- |
| One barrier message for all channels of a peer | Among 2,400 nodes, two rarely share two channels. Messages that leave together already share a packet |
| No subscription at a root's third replica | About 2.5 packets/s per node at full size, for a handshake in a failover |
| Four barriers a second instead of eight | Computed: 0.004 cores per node, for 60 ms per poll |
| Segments cached for over 1 s on viewer threads | That second also bounds how late a revocation or a deletion applies |

**What stands in the way:** viewer threads wake once per request, 500 times a second per node. A cold channel's segment requests each still reach the core.

**A mistake.** The batched hand-off dropped the line that timestamps a response. The overload manager read that as a queue of hours, and refused 93% of joins. Every unit test passed; the first run with viewers showed it.

## The reference network, timed

`reference_network` cut to its first 8 losses, on a quiet 32-core VM, alternating with release 0.4.0. All six runs of the second comparison pass, without a violation or a move outside a fault.

| p99, ms | 0.4.0 | fae409b | 0.4.0, again | 06974555 |
| --- | --- | --- | --- | --- |
| Segment delay | 173, 177, 156 | 211, 182, 205 | 166, 155, 161 | 166, 160, 184 |
| Failover delay | 832, 825, 778 | 829, 822, 935 | 784, 782, 836 | 808, 858, 807 |
| Startup | | | 1,302 | 1,410 |

Both medians are now 3% above 0.4.0's. One run's segment delay is 14% above that median. The whole run takes 11% less CPU time.

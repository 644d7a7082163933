# Running and checking the whole fleet

**Problem.** The first full-size run ([its table](full-size-0.4.0.md)) used throwaway scripts. They ran only the safety checks on the probes, omitted P1, P2, P11, P12 and P17, compared viewers' bodies for one channel in 60, and stepped the hosts' clocks.
`vmesh-bench` could not replace them: it needed one node per host, a cluster that someone else had started, and every node's log in one place.

**Constraints.** The same command runs on every host, and none may run commands for another. About 260 KB per host can be copied back.

## Where the checks run

The limit first. A run has 12,000 renditions and 940,000 segments. Each has four client records and seven log events, so 10 million records; the viewers on 240 hosts see about 14 million more (host, segment) pairs, twice.

| Option | Estimate | Verdict |
| --- | --- | --- |
| Copy all histories and logs | Several GB | Too large |
| Hosts exchange records by channel, and each generator checks its own | Fast, but a second protocol on a network that has just collapsed, and a second merge for P15, P17 and P24, which span channels | No |
| Each host reduces what grows with viewers; one process runs the unchanged checker | 10 million dictionaries | **Chosen**: one checker, so a fleet's run and a local one cannot differ |

On a synthetic history of that size, with three faults, `check` takes **177 s and 4.7 GB** (one run, on a loaded machine). Before, five checks were quadratic: moves times sessions, kills times syncs, and so on. I fixed those by reading, and did not time the old code at this size.

| Result file | Synthetic full size | A tenth, on 26 real hosts, collapsed |
| --- | --- | --- |
| A server | 60 to 72 KB | 208 to 284 KB |
| A generator | 1.6 MB | 1.4 MB |

- **Columns.** Sorted by node, rendition and number, an event's time is a difference near 2,000 ms, and takes 1.8 bytes after LZMA.
- **Viewers' bodies.** Hashes do not compress: 60,000 of them would take 480 KB per host. One CRC per run of successive segments takes 8 KB, and covers every channel. A mismatch names the run, not the segment.
- **My wrong guess** was that viewers would dominate. On real hosts `segment_cached` did, with 133 KB, since the sample of 150 channels was half of that run's channels, at each of ten nodes. Failures followed with 50 KB.
  Now a host keeps its first copy for 60 channels, and three failures per kind and second. The next real run, which did not collapse, had 80 to 96 KB.

## Clocks

Hosts meet at a UDP barrier, which also gives each its offset to one host's clock, to half of the shortest round trip. All times are on the monotonic clock. A second barrier at the end measures drift.
P1 then allowed 16 ms on real hosts, instead of a fixed 50 ms, which with a 30 ms round trip would hide a listing that is a whole trip early. The barrier also replaced a fixed lead time of 20 s.

## Who resolves a fault's target

My first version had every host ask the cluster for the role, so that hosts shared nothing but time. It passed on 14 loopback hosts. **On 26 real hosts, 12 of 24 servers got no answer**: all asked one node of a collapsed cluster, over TLS, within 1.4 s.
A fault test must not depend on the health of the system under test. Now the first generator resolves the role once, from its last poll if nothing answers, and the others read a bitmap of the processes. The kind and the time still come from each host's own scenario.

## A late generator that was not late

The second run on real hosts was invalid: the viewers' timers ran 51 ms late at p99, against a limit of 30. The obvious cause was that viewers share their hosts with the nodes. The histogram said otherwise: p90 was under 1 ms on seven of eight hosts,
and the tail was flat up to 190 to 350 ms and held about 1.3% of 370,000 samples. That is one sample per viewer: at `duration_s` all 4,900 sessions of a process end, and their sockets close one after another. Viewers' timers now count only before that instant.
The nodes still see all connections close at once, and the examples of that run's 201 P14 reports are segments that were due just then.

## The failover delay and relays

The main number includes renditions that lost only a relay. In the run above they were 775 of 1,557 samples, and in a healthy rehearsal their p99 was 211 ms against 848. Adding them alone would have made every existing limit easier,
so the measure is the higher p99, with or without them.

## One node's share

`node_share` needs exact roles on one node, and no request chooses a placement.

| Attempt | Result |
| --- | --- |
| Create channels until one fits, and keep the rejected ones as load | 107 attempts overloaded the model, and the controllers then moved the accepted primaries |
| Delete each rejected one at once | Failed after 300 attempts. Later placements still behaved as if the deleted channels were there; I did not trace why |
| Keep them, while the node and three partners report 200 cores; then delete them, and restart the node with four | **Chosen**: 65 rejected for four channels |

Two more traps: the fault first killed a stand-in with 37 primaries, so it measured the stand-ins; and joins sent 8% of the viewers to other nodes. The failing partner now holds nothing else, and only the subject has a certificate.
`min_subject_viewer_mbps` and `min_subject_peer_mbps` fail a run in which the node did less than its share.

An older script served only 1,700 of 3,333 viewers, with 64 connections in one process. With 3,333 connections in 20 processes, the node sends 10.3 Gbit/s on 1.1 cores of viewer threads, so the node was not that limit.

| Subject, before the split into two cores | Cores | Encoders | Viewer threads | Protocol thread |
| --- | --- | --- | --- | --- |
| 3,333 viewers, five primaries, four replicas, **only 64 relayed renditions** | 2.94 | 1.34 | 1.10 | 0.45 |

The whole scenario, with 264, did not fit on the 11 cores that I had: the stand-ins saturated before the first viewer. **Encoders and viewers alone take 2.44 of the goal's 2.8 cores.**
That leaves 0.36 for four replicas and 93 MB/s of relaying, which at the goal of 4 s/GB takes 0.37 by itself. The goal therefore also needs cheaper viewer threads.

The same mechanism gives the unit costs. On release 0.4.0's relay code, `relay_cost` gives 5.5 CPU s per GB, where an independent script gave 5.3 to 7.5.
`subscription_cost` gives 0.0006 cores and 5.3 packets/s against its 0.0012 and 8, and `channel_cost` 0.12 cores and 700 packets/s against 0.18 and 830. Those two scripts used 240 nodes, where fewer wakeups are shared, so compare only figures of one method.

## The simulated audience

`vmesh-fleet-sim` let 100 viewers share a join. A join reserves bandwidth for one, so it needed uplinks of 100 Gbit/s, which never reached the thresholds at which joins spill. Delivery sets also count joins.
Each viewer now joins by itself, and viewers fill 80% of the uplinks. One seed each, simulated, with one region, on the first version of delivery sets (925c9a2):

| Nodes, channels, viewers | Ramp | Renditions that a node fetches: mean, maximum | Busiest node's egress over the mean | CPU |
| --- | --- | --- | --- | --- |
| 24, 30, 80,000 | 30 s | 103, 110 of 120 | 1.02 | 49 s |
| 240, 300, 800,000 | 20 s | **174**, 279 of 1,200 | 1.12 | 831 s |
| Goal, at ten times that | | 50 | 1.15 | |

Nobody was refused or stepped down. **The full size has not run**: it needs at least 140 CPU minutes. Without regions, the 240 nodes had not finished their ramp after 13 CPU minutes, and I stopped them; their profile was flat.
The ramp is 20 to 30 times the steady join rate, which probably overstates the renditions: an entry node serves a channel itself once it sees enough of its joins, and viewers then stay there.

## What stands in the way

- A host's nodes share an address, so steering can clone a pathway only to the same port, and a probe's node is known only to its host.
- The checker is one Python process. Ten times the channels would take 30 minutes and 47 GB; it then has to be split by channel.
- The audit needs debug logs. An unnamed thread of the nodes, probably their writer, took 1.7% of the servers' cores.

# What a large fleet costs, and what to do about cold channels

All runs shared a 32-core machine with compilers and other clusters, at load averages of 70 to 1,100. Each figure
is one run, which is less than the three alternating runs that a timing deserves. Simulated counts are exact for a seed.

## Finding the cost

100 real nodes with 125 channels at 2 frames/s used 12 cores, half of it in the kernel, with no function above 9%.
That is a profile of many small messages, and it does not say which. So I built the fleet simulator first, to
count messages by kind.

The seeded simulator has one thread and a full history; 2,400 nodes need about 120 CPU seconds per simulated
second. A message between cabinets takes 5 ms, so cabinets can run 5 ms windows independently, and exchange
outboxes at a barrier. The hosts are reused; only the network and the clients are new.

**Wrong guess: heartbeats dominate.** With 32 nodes they were 226 of 1,015 messages per node and second.
Subscriptions and notices were 650.

| Change | Reason |
| --- | --- |
| A join subscribes for 1.5 s, not 10 s | The entry node needs four live edges once, and then sends the viewer elsewhere. It kept up to 36 subscriptions alive |
| A source that announces each segment is renewed every 5 s, not 1 s | Its notices already prove the subscription. An overdue notice restores the old rate within 200 ms, so a notice lost in a redial is found no later than before |
| Channel ids resolve through one hash table | Two ordered maps took 12% of the simulator's samples; about 6% remain |

With the first two, 240 nodes send 326 such messages per node and second. I did not measure them apart, nor before and after
at one size. The shorter subscription exposed a bug: a node without a live edge fetched speculatively, and so served
rewind while shedding it. The test had passed only because its joins kept every node subscribed.

The allocator takes 15%. glibc's `mxfast=0` and `tcache_count=1000` moved 14.6 s to between 12.9 and 15.7 s, which is
noise here. Huge pages gave 25.0 s against 29.1 s, and mimalloc with huge pages 21.3 s. It was not tried on real nodes.

**A modelling error.** With 40 Gbit/s uplinks a viewer waited 16 s. A cohort of 100 viewers reserves bandwidth for
one, which probably overran a relay; with 100 Gbit/s the wait was gone. The simulator therefore says nothing about admission.

## A node's 10 MiB

A directory of 3,000 channels and 2,400 nodes, built alone and measured with `mallinfo2`:

| MiB | Serialized, with the indexes | Added by parsing every entry |
| --- | --- | --- |
| Channels (777 kB encoded) | 1.27 | 5.77 |
| Nodes | 0.65 | 0.66 |

A parsed configuration has about 30 allocations. Entries now stay serialized, and a lookup parses one for 5 to 10 s. Callers keep
their pointers and the hash lookup. The snapshot copies the bytes, so neither saving nor loading parses the whole directory.

| Option | Why not |
| --- | --- |
| Only the channels that a node uses | Nodes admit viewers and broadcasters without a controller |
| Interned node ids and ladders | About 0.3 MiB more, for a second encoding |
| Send candidate changes only to nodes with a role | Not needed. A loss changes the same number of channels in any fleet; the controllers' tenfold traffic came from simulating 8 of them for 60 cabinets. With one per cabinet the mean is 0.6 and 1.1 MiB/s |

**Wrong guess: the heap would fall to 4 MiB.** It is 7.5, against 10.4 on an older build; I have no run of the same build without
the change, except 1.6 against 1.3 MiB at 240 nodes. `--cabinets 60 --nodes-per-cabinet 2 --channels 150 --viewers 400000` gives a node
the same delivery load with a twentieth of the directory, and 5.5 MiB. So about 5 MiB are streams and cached segments: with 60
cabinets a node receives 130 segments per second from other cabinets, and with 6 only 8. That follows the viewers of a cabinet, not the fleet.

A controller still mirrors the whole store, 11.6 MiB, and exchanges summaries with all others. Bounding that needs placement
from per-cabinet summaries, which I did not build.

## Cold channels: pack in each cabinet, or in one for the fleet

`vmesh-fleet-sim --cabinets 30 --nodes-per-cabinet 2 --channels 75 --viewers 200000 --pack-below N` sends all
viewers of a channel with under N viewers to one cabinet. The viewer model knows the true audience, so this is the best
case; a router in the product would have to estimate it.

| Per node | In each cabinet (N = 0) | Fleet-wide (N = 5,000) |
| --- | --- | --- |
| Messages per second | 1,169 | 821 |
| Peers | 50 | 42 |
| Segments per second across an uplink, to fill caches | 72 | 11 |
| The same, to viewers served from another cabinet | 0 | 719 (43% of viewers) |

Fleet-wide packing saves 30% of the small messages, and sends ten times as many segments across uplinks. It cannot
win on those: a cabinet fetches a rendition only if it has a viewer for it. Packing stays per cabinet. The flag remains in the
simulator, and the product has no switch. It would pay only where viewers are equally far from all cabinets.

## 1,000 real processes

| Run | Result |
| --- | --- |
| 125 channels, before peers used TLS | Recovered in 3.35 s, but 5% of uninvolved renditions moved. I did not find out why |
| 250 channels, with TLS | Collapse: 218,000 descriptors, 510,000 disconnects in 698 nodes' logs, nearly all of those sampled being handshake timeouts |
| 100 channels in four waves of 25 | The same, starting in the first wave. So the burst of channel starts was not the cause |
| 10 channels with 20 viewers, then 25 with 50, on a quieter machine | No violation. The nodes used 4.9 and 10.4 cores: 0.37 per channel, against 0.1 in the 100-node run without TLS |
| 50 channels with 100 viewers | Stalls again, with the nodes using 30 cores |

Descriptors rose from 51,000 to 87,000 in the first 8 s of that wave. My reading of the code: a request at a random node needs new
connections; a handshake that outlasts the 150 ms reply timeout makes the stream fall back to the replicas, which needs more;
and a slow handshake is abandoned and redialed. A limit on concurrent handshakes per node, and backoff after a timeout,
were the next things to try.

The first run also paused renditions at the start: a primary assumes 30 frames/s until it reads a frame, so a
channel at 2 frames/s briefly counts 15 times its cost. Placement assumes the same. The scenario avoids both by using the
default cost per frame.

## The congestion collapse

Debugged with 240 processes and 25 channels, by CPU time per thread over 4 s. One run per row, at load averages of 70 to 150.

| Build | Handshake threads, cores | Core threads, cores | Their wakeups per second |
| --- | --- | --- | --- |
| Before | 3.2 | 4.7 | 34,600 |
| X25519, ordered handshakes, timer encoders | 1.1 | 3.8 | 37,300 |
| The auditor asks one node per channel | 0.8 | 3.9 | 35,300 |
| Ticks every 50 ms while logs are healthy | 0.9 | 3.6 | 28,400 |

The first column includes the log and storage threads.

**The largest cause was a default.** A call graph showed 67% of a handshake in generic `EC_POINT_mul`. The context set no groups,
and this host's OpenSSL configuration starts with P-384. A connection end went from 4.9 ms to 1.2-1.6 ms. A third of the rest is
OpenSSL 3.0 parsing the peer's certificate. Resumption would skip that, but only for a pair that has met, and these were first contacts.

**Why aligned slots did not bound the connections:**

| Source | Connections | Change |
| --- | --- | --- |
| A join or a fetch at a random node | Its cabinet's two relays, both directions | None. It ends at 39 peers |
| No reply in 150 ms, which two handshakes exceed under load | The three replicas, both directions | The transport tells the core when a peer's host accepts a first connection, and the timeout waits 750 ms from then |
| A handshake older than 500 ms | A redial that discards the work | Only the peer's silence counts, for 2 s. Timeouts back off |
| The auditor's status query at a random node, per channel and second | The three replicas, both directions | It keeps its node |
| Controllers that are slow, or wait for etcd at the start | Every node to all 25 | A doubling search, and a slow walk among degraded ones. Descriptors before any load fell from 84,000 (125 channels) to 41,000 (60) |

I first gave every new subscription 750 ms. A test requires a fallback in 300 ms if both relays are dead, and it is right: only the
transport can tell a busy host from a dead one.

I did not limit concurrent dials. A paused peer would hold its slot, and 1,000 processes with one handshake each already saturate the host.
The handshake thread is the limit, and its queue takes lease and log peers first, then started handshakes. It runs at nice 5.
Neither was measured by itself. Replying on the requester's connection would halve the handshakes, but that is 10% of a channel.

**Wrong guess: ticks are a third of the cost.** They were a fifth of the wakeups and 8% of the time. The profile is flat, and has
functions such as `__errno_location` at 0.3%, which I read as cache and TLB misses: a wakeup costs 110 µs whatever it does. Only fewer
messages help, and 600 of a channel's messages per second are heartbeats. All primaries of a channel on one node would leave 240. I did
not try it: it changes placement for a cost that a node with its own cores does not have.

| 1,000 processes | Change | Result |
| --- | --- | --- |
| 125 channels | The rows above | Collapse in 4 s. The nodes got 16 cores |
| 60 | The deferred fallback, the controller search, ingest ticks | 12 cores. One channel stalled for 9.6 s: it had replicas in both failed cabinets, and the second fault preceded the repair. The scenario was wrong, and now waits 40 s |
| 100 | | Collapse in 4 s, with 20 cores |
| 100 | Nice 5; channels start in five waves | Steady on 20 cores. Collapse 4 s after the loss, when every node learned of it |
| 75 | | No violation, 15 cores |
| 100, twice | Fewer other clusters on the host | No violation, 20 cores |
| 140 | | Stalls from the last wave on, at 28 cores, and then a collapse |

So the limit moved from 25 to 100, but a saturated host still does not recover: overdue leases send five times the heartbeats, and
probes try a new node every 0.7 s. ([congestion-collapse.md](congestion-collapse.md) later found another cause, and the fix.)

**The 5% of uninvolved renditions.** That run's logs are gone, but the effect returned in saturated runs: 6.5%, 16% and 30%, and
0% in all four runs with spare CPU. In the 6.5% run, the lost cabinet caused 15 takeovers at once. From 6 s later, healthy holders logged
hundreds of `lease_lost expired`. A starved process cannot renew, so those moves are correct.

## Memory, again

| 2,400 nodes, seed 1; mean and maximum | With feeders | Also balanced slots, and the two changes below |
| --- | --- | --- |
| Node heap, MiB | 7.6, 11.1 | 7.3, 7.7 |
| Node messages per second | 1,831, 3,681 | 1,842, 2,679 |
| Controller heap, MiB | 11.6 | 10.9 |
| Creating 3,000 channels, s | 6.0 | 10.3 |

The largest needless part was imbalance: the busiest node relayed for a crowded slot ([slot-balance.md](slot-balance.md)). Placing some channels twice costs
creation time. A stream's two empty deques took 1.2 KiB, and are now lists; a role in the load model shrank from 40 to 24 bytes.

The means still grow. A node's follows the renditions that its cabinet watches. A controller keeps every record parsed; keeping them serialized, as a node does,
would lower the slope and not bound it, and I did not build it.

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

The directory is still linear: it is most of a node's 10 MiB at 3,000 channels. Keeping entries serialized
would cut that to about a third, but not bound it. Nodes need it to admit viewers without a controller.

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
are the next things to try. Neither is built.

The first run also paused renditions at the start: a primary assumes 30 frames/s until it reads a frame, so a
channel at 2 frames/s briefly counts 15 times its cost. Placement assumes the same. The scenario avoids both by using the
default cost per frame.

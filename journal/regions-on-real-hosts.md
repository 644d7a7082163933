# One region for the fleet, on real hosts

## Questions

[The first runs at a tenth of the fleet](tenth-size.md) tried no region and a region per cabinet. One machine cannot run 240 nodes with 118,000 viewers, and it has no kernel path between hosts.

1. Does one region for the fleet, which serves a cold channel from two nodes, relieve the hosts?
2. Which functions use a server's CPU at the peak, in the kernel too?

## Method

As in that entry, with the code of fae409b and `topology.regions` all 1. One run. `perf` sampled two servers for 5 s at the peak. The other column is that entry's run C, of b735a73 on other VMs.

## Results

| At the peak | No region | One region |
| --- | --- | --- |
| Subscribed renditions | 19,618 | 8,495 |
| Barrier messages; notices; pushes, per second | 54,000; 26,000; 8,000 | 27,000; 12,000; 2,800 |
| Peer packets/s | 265,000 | 183,000 |
| Packets/s between hosts, viewers' included | 225,000 | 270,000 to 295,000 |
| Cores of delivery threads; of tunnels and the kernel | 18; 35 | 11; 40 |
| Median host busy | 75% | 72% |
| Segment delay p99 in windows of 10 s, ms | 399 to 545 | 358 to 569 |
| Failover delay p99; maximum, ms | 951; 1,533, with two effective losses | 986; 1,200, with three |
| Startup p99, ms | 1,180 | 1,328 |
| Moves without a fault | 0 | 0 |

The run fails with 478 P14 reports, and those that it lists are at its last instant, as before.

**One region does not relieve these hosts.** It halves the relay's work, but viewers run on the servers, and most are now served by another host. At 1/250 of the bitrate, a viewer's requests cost more packets than the relaying that they replace.
That is a property of the scenario: a real viewer crosses a network to any node.

| Share of two hosts' samples, % | | |
| --- | --- | --- |
| Idle | 34 | 27 |
| Log threads | 14 | 17 |
| Tunnel, without its kernel workers | 12 | 12 |
| Delivery threads | 9.6 | 11 |
| Viewer threads | 6.9 | 6.9 |
| Viewers | 5.6 | 6.2 |
| Write-ahead log threads | 2.5 | 2.8 |

The profile is flat: no function of a node has 0.8%. The allocator has 12% of the log threads' samples, and 10% of the delivery threads'.

## Another allocator: not adopted

`channel_cost` with 40 channels and probes, on 8 cores, with each library preloaded; the four ran at the same time, six times. The hypervisor withheld a third of the CPU or more, and every run missed deadlines, so only the ratios within a round count.

| | Cores per channel, against glibc 2.36 | Resident memory per node |
| --- | --- | --- |
| mimalloc 2.0.9 | 0.92 to 1.00 | 1.16 to 1.19 |
| jemalloc 5.3.0 | 0.93 to 0.98 | 1.20 to 1.22 |
| tcmalloc 2.10 | 0.89 to 1.00 | 1.18 to 1.23 |

About 4% does not pay for a fifth more memory on small nodes, and a new way to return memory after a surge. The relay's figures in the same runs varied threefold, and show nothing.

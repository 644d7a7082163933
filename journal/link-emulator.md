# Emulating flaky links on one machine

## Problem

Release 0.2.0 measured a failover of 0.7 s on one machine, and 5 to 8 s on VMs with an MTU of 1,500, a 30 ms round trip and 1% loss.
The harness could not show that. Delay was injected by the product's own transport, above TCP, so congestion control saw a round trip of
microseconds, and a packet was 65 KB. The kernel at hand has no netem.

## Options

| Option | Why not, or why |
| --- | --- |
| NFQUEUE with delayed verdicts | Copies no payload, but this kernel's nftables has no `queue` statement. Not built |
| Policy routing into a tun device | Bypasses the HTB classes on `lo`, so peers and viewers would no longer share a node's uplink. Not built |
| A namespace and a veth pair per node | `cluster up` and every fault address nodes on one loopback. Not built |
| **nftables `fwd` from the ingress of `lo` to a tap** | Follows the token buckets, and precedes the partition rules, so all three compose. The process needs no change |

The tap offers checksum offload only. So the kernel splits each TCP or UDP batch before the emulator, a loss hits one packet, and nobody
computes a checksum. The price is that the receiver gets no GRO. One process serves all packets of a sender, so a burst of loss hits all its
destinations at once, as on a real uplink, and a quorum does not hide it.

It costs about 13 µs per packet at 20,000 packets/s: 0.27 cores. Writing is 47% of that, mostly the receiver's own IP and TCP path, which runs in
the emulator's thread. Polling every 200 µs is 27%. It carries every scenario's delay, so the product's delay injection was deleted.

## Measuring its lateness

| Step | Lateness p99 |
| --- | --- |
| Niceness -18, on four busy cores | 10.0 ms |
| `SCHED_FIFO`, the same run | 1.0 ms |
| The same on 8-core VMs, with 12 nodes and TCP peers | 8 to 49 ms in 7 runs |
| Reads before writes, and samples weighted by time | 2.4 to 8.7 ms in 7 such runs |
| The same with the paced transport | 0.9 to 5.6 ms |

My first guess for the 49 ms was the hypervisor, and the second real-time throttling. Both were wrong: a sleeping loop on the same VMs was at most
6 ms late, with and without `SCHED_FIFO`, and the load generator was 1 ms late in those runs. What fits is TCP sending megabytes of repair at once into a
link without a rate, which the emulator then drains; I did not trace it. Counted by packets, those transfers outweighed the run. The figure that matters is what a packet sent at a
random time gets, so each sample now weighs the time since the previous one. The two changes of that row were not measured apart.

The first limit was a fixed 5 ms. It invalidated light scenarios on VMs whose hypervisor withheld a tenth of the CPU, although their own limits are
hundreds of milliseconds. The limit is now the load generator's: a tenth of the scenario's steady delay limit. Lateness only adds delay, so it cannot flatter a result.

## Does it reproduce separate hosts?

Release 0.2.0, failover p99 / segment delay p99 in ms. The twelve VMs carry ten channels; the emulated runs have four, with timer encoders, on one VM.

| Loss, TCP | Twelve VMs | Emulated |
| --- | --- | --- |
| 0, BBR | 1,063 / 308 | 1,026 / 230; 1,019 / 357 |
| 0, CUBIC | 1,497 / 334 | 1,418 / 210; 1,292 / 227 |
| 1%, BBR | 4,266 / 537 | 2,343 / 506; 2,104 / 592; 3,641 / 420 |
| 1% in bursts, BBR | Not available | 1,350 / 430; 1,145 / 416; 1,092 / 410 |
| 3%, BBR | Not run | 11,003 / 624; 4,697 / 544; 4,505 / 718 |
| 1%, CUBIC | Never recovers | Never recovers |

The first emulated figure of each row predates the change of the lateness measure, and was invalid by it, except the last row's, which was invalid because
roles could no longer be resolved. The collapse has the same shape, and is milder with four channels than with ten.

`reference_network_small` on four shared cores of the development machine gave 1,177 / 880 ms with BBR, with one move without a fault.

## What does not fit eight cores

Four real ladders, twelve nodes and their viewers keep an 8-core VM 80 to 90% busy, which by itself caused nine moves without loss. Runs on such VMs therefore use
`encoder_cost_mode=timer`, or two channels with real encoders. `cabinet_power_loss` and `large_cabinet_overload` are too large for them: the latter collapses there with release 0.2.0 too.

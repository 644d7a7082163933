# Parity on peer links

## Problem

At 1% loss, one frame in five loses a packet, and a retransmission costs a round trip. A segment crosses about seven hops in series, and the goal at 3% is 0.3 s.

## Design

Reed-Solomon shards per block of a message, from ISA-L. One rule serves the first transmission and every repair: send what the receiver would still lack, plus parity for
that count. Parity over groups of packets would need a copy of every packet at the receiver, and would hide losses from the sender. One XOR shard fails for 1.9% of
23 KB frames at 1% loss, and for 13% at 3% (computed). Two and four Reed-Solomon shards fail for under 0.2%.

Parity is sized from *runs* of lost packets, not from packets, so bursts and outages, against which it is useless, add little. The first version also counted
losses at a full queue: 32% overhead on a clean 10 Mbit/s link, and 14% after excluding them.

## With and without

The variant without parity is `count_parity_shards` returning 0. It has no switch, because parity already turns itself off on a clean link.

`reference_network.json` on one 8-core VM with timer encoders, at 6c4f46b. Each value is one run of 20 cabinet losses.

| Loss | Parity | Failover p99, ms | Steady p50, ms | Steady p99, ms | GB between cabinets |
| --- | --- | --- | --- | --- | --- |
| 1% | Yes | 760, 799, 742 | 97, 93, 81 | 161, 147, 125 | 10.9, 10.1, 10.1 |
| 1% | No | 902, 841, 791 | 103, 94, 97 | 200, 166, 175 | 9.7, 9.5, 9.2 |
| 3% | Yes | 780, 799, 777 | 93, 89, 79 | 148, 170, 120 | 11.0, 11.3, 10.9 |
| 3% | No | 847, 938, 831 | 112, 117, 119 | 222, 211, 226 | 10.0, 9.9, 9.6 |
| 1% in bursts | Yes | 758, 821 | 84, 93 | 160, 142 | 9.6, 9.6 |
| 1% in bursts | No | 722, 787 | 82, 87 | 138, 148 | 10.0, 9.5 |

Parity gains about 80 ms of failover delay, and 35 to 75 ms of steady p99, for 9 to 13% more bytes. It gains nothing in bursts. Both variants meet the goals on this VM,
but one run without parity was at the limit at 1%, and separate hosts have less margin. Parity stays. My runs on a shared machine could not resolve its CPU time (0.25 to 0.28 cores per channel with it, 0.21 to 0.28 without).

One link in virtual time (`link_test`, `PathMeasurement`), frame delay p99 and overhead in bytes:

| Loss | With parity | Without |
| --- | --- | --- |
| clean | 24 ms, 10% | 24 ms, 10% |
| 1% | 24 ms, 24% | 68 ms, 13% |
| 3% | 24 ms, 36% | 107 ms, 17% |
| 10% | 66 ms, 51% | 153 ms, 27% |
| 1% in bursts | 68 ms, 14% | 68 ms, 13% |

## Bursts

A burst takes a whole frame with its parity, so the timeout at the tail matters. Bursts are too rare to count as a lossy link, which left acknowledgements at 50 ms, and
a frame's p99 at 86 ms. Any recent loss now asks for them within 5 ms: 38 to 68 ms, since the p99 lies at the edge of the affected frames. The first timeout repeats up to 48 packets instead of only probing, which saves a round trip.

# Rate control on peer links

## Problem

A link must send a 600 KB backlog at once after idling, ignore random loss, and still not flood a narrow link, a policer, or an uplink that viewers share. The study's controller was told
the demand, and dropped 37% of its packets on a link below it.

I tuned on `PathMeasurement` in `link_test` (one link, 30 ms, virtual time), and then on real sockets.

## What went wrong, in order

| Version | Observation | Change |
| --- | --- | --- |
| Up to 25% more in each round that the pacer limited | Bulk traffic overshot to twice the bottleneck, and lost 15 to 42% | Grow from the *delivered* rate: 0 to 2%, and 8% at a policer |
| Loss over 10% is congestion | 14 Mbit/s at 10% random loss | Add twice the usual loss to the threshold: 565 Mbit/s |
| That addition, unbounded | On a link that others filled, the usual loss rose until nothing counted: 95% dropped, 23 times the demand sent | Bound it at 15% |
| Five lost packets in each of two rounds | One burst across two rounds lowered the rate to 39 Mbit/s for seconds | Require three separate runs of loss in a round |
| Any queue lowers the rate | A pause of the path would punish a link that sends too little to cause one | Only while the pacer holds packets back |
| 15% less in each congested round | On VMs whose tunnel was briefly short of CPU, a 1.5 MB push took 343 ms. By my reading, a queue that is not ours compounds the decrease | 25% less, and again only if the queue has grown. Not measured again on those VMs by me |
| Heavy loss ends the live lane's reservation | Beside four unpaced BBR flows, which cause that loss, frame p99 was 955 ms for one stream, and 2,578 ms for four | End it when the lane is 1 s behind: 225 ms for one stream, but 3,119 ms for four |
| The reservation follows the delivered rate | What is squeezed reserves less, and is squeezed further | It follows the offered rate: 352 and 434 ms for four |

A standing delay becomes the base after 2 s. Without that, a longer route would look like a queue for good.

## One link, in virtual time

A 6 Mbit/s stream for 300 s, and separately a bulk backlog. The path has 1 Gbit/s and a 50 ms queue unless stated. Overhead counts IP bytes in both directions, against the offered bytes.

| Path | Rate, p1 Mbit/s | Frames, p50/p99/p99.9 ms | Delivered, % | Heartbeats, p99 ms | Overhead, % | Overflow, % | 600 KB after idling, ms | Bulk, Mbit/s | Overflow, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| clean | 200 | 20/24/24 | 100 | 20 | 10 | 0.0 | 42 | 638.8 | 0.0 |
| 1% | 200 | 20/24/59 | 100 | 20 | 24 | 0.0 | 44 | 632.4 | 0.0 |
| 3% | 200 | 20/24/57 | 100 | 20 | 36 | 0.0 | 45 | 633.2 | 0.0 |
| 10% | 200 | 20/66/109 | 100 | 20 | 51 | 0.0 | 48 | 576.0 | 0.0 |
| 1% in bursts | 200 | 20/68/73 | 100 | 20 | 14 | 0.0 | 63 | 628.0 | 0.0 |
| 3% in bursts | 200 | 20/71/96 | 100 | 20 | 22 | 0.0 | 75 | 608.0 | 0.0 |
| 1%, reordering | 19 | 24/64/88 | 100 | 25 | 28 | 0.0 | 49 | 64.8 | 0.0 |
| 60 Mbit/s, 1% | 200 | 18/37/52 | 100 | 15 | 24 | 0.0 | 184 | 50.4 | 0.0 |
| 10 Mbit/s | 13 | 35/183/225 | 100 | 56 | 14 | 3.1 | 538 | 8.0 | 0.0 |
| 10 Mbit/s, 1% | 13 | 35/234/265 | 100 | 57 | 28 | 3.8 | 614 | 8.0 | 1.5 |
| 10 Mbit/s, 1 s queue | 13 | 35/136/136 | 100 | 89 | 10 | 0.0 | 538 | 7.6 | 0.0 |
| 3 Mbit/s | 1 | 3090/3486/3541 | 39 | 64 | -55 | 2.2 | 1809 | 2.8 | 1.2 |
| 5 Mbit/s | 3 | 3058/3263/3360 | 67 | 65 | -22 | 4.0 | 1098 | 4.8 | 0.9 |
| 5 Mbit/s, 1 s queue | 3 | 3059/3260/3373 | 66 | 72 | -27 | 0.0 | 1089 | 3.6 | 0.0 |
| 20 Mbit/s policer | 13 | 21/101/134 | 100 | 15 | 22 | 4.6 | 321 | 17.2 | 8.9 |
| 60 Mbit/s, 50 in use | 16 | 19/39/49 | 100 | 32 | 10 | 0.0 | 279 | 10.0 | 1.3 |
| 60 Mbit/s, 56 in use | 11 | 84/315/381 | 100 | 65 | 44 | 11.7 | 467 | 12.8 | 18.4 |

Reordering is by up to 10 ms. It overflows the 16 ranges of an acknowledgement at about the rate at which it would overflow DTLS's replay window, so I left both.

## Beside viewers

Two transports in network namespaces, through a throwaway tun forwarder: 60 Mbit/s, a 50 ms queue, 30 ms, and four unpaced TCP flows. 15 s each, six runs at once on four cores of a shared machine.

| Viewers | Peer traffic | Frames p50/p99, ms | Bulk, Mbit/s | Viewers, Mbit/s |
| --- | --- | --- | --- | --- |
| CUBIC | 4 streams | 52/145 | | 32.7 |
| BBR | 4 streams, twice | 151/434; 101/352 | | 32.0; 31.7 |
| BBR | 1 stream | 70/229 | | 50.9 |
| CUBIC | 1 stream and a bulk backlog | 59/157 | 16.0 | 34.3 |
| BBR | 2 streams and a bulk backlog | 73/306 | 13.6 | 29.5 |

Live traffic takes its demand, and viewers get the rest. Bulk traffic takes about two viewers' shares. With BBR and a bulk backlog, 16% of the heartbeats were lost at the full queue;
pacing viewers below the uplink avoids that queue. Without viewers, at 1 Gbit/s, 1% loss and an MTU of 1,280, bulk traffic carried 606 Mbit/s beside a stream whose p99 was 64 ms.

## Left

The first round trip is blind: a new link with a backlog puts up to 1.5 MB into a narrow path's queue. On 10 Mbit/s with a 1 s buffer, that delays heartbeats by a second, once.
Links do not share a budget, so several can burst into one uplink at once.

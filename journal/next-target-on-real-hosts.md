# A tenth of the next target, on real hosts

## Questions

A miniature of `next_target` fits on one machine, with 15 channels. 3,000 live channels on 240 nodes do not.

1. What does a channel cost that is on air and runs no encoder?
2. Do the starts, the raid and a zone's loss keep the promises, with a failover delay p99 of 2 s?

The first run collapsed because cold channels started their ladders. With that fixed, and an idle ladder at half the packets, do the same hosts carry it?

## Method

`scenarios/tenth_next_target.json` with five nodes per host: 240 nodes on 48 VMs of six cores, the reference network, 1/250 of the bitrate and timer encoders. Each column is **one run** on its own VMs.

## Results

| | Goal | A: 12b8a9ec | B: 6c98f6f3 |
| --- | --- | --- | --- |
| Generators of four cores | | 6 | 6 |
| With 2,100 channels and their probes: packets/s; median host busy | | 385,000; 69% | 192,000; 42% |
| On-demand ladders that started | 30 | 2,576 | 49 |
| Moves without a fault | 0 | 1,539 | 0 |
| A raid gets its ladder, s | 6 | Already running | 1.1 |
| Failover delay in the zone's loss: median; p99 | p99 2 s | 1.4 s; never | 0.55 s; 19 s |
| Repair, s | 120 | Over 163 | 145 |
| Rebuffering | | 31% | 7.5% |

- **A collapsed before the raid,** because [delay started ladders](next-target.md#delay-started-ladders-which-added-delay). Its P6 reports are for segments that viewers got and no probe did, so they could not be compared.
- **B's tail is one generator's.** That VM had 19% steal, and sent 9,200 packets a second where the other five sent 16,600. All 150 listed reports of P3, P7 and P9 name its channels.
  The checker called the run valid: it sees a generator that runs late, but not one whose packets queue.

Run C repeats B with twelve generators, to ask what the fleet itself does in the zone's loss.

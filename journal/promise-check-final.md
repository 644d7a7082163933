# The promise check on the release's code

Eight histories at once, and the load scenarios below, need about 32 cores. Do the promises hold under load at 1% loss, and what do a node's share, the control plane and 8 million simulated viewers cost?

## Histories

All ran for 300 s, at a 30 ms round trip and 1% loss, with the [independent checker](promise-check-new-promises.md).

| Code | Seeds | Least idle CPU | Requests; faults | Result |
| --- | --- | --- | --- | --- |
| 97dedd3a | 4100 to 4107, at once | 11% | About 100,000 each; 14 to 90 | Many missed deadlines and `overloaded` answers. [Three findings](promise-check-findings.md) were errors of the checker or generator |
| fdb0a720 | 4200 (zones, backend), 4201 (upgrade), 4202 (several faults, deletions) | 59% | 349,000; 119 | Every rule passed |

**Eight at once are too many for 32 cores that lose a fifth of their time.** Those runs test safety, and not deadlines. None of the three later ones had a merge.
At 1% loss, `overload_priority`, and `overload_encoder_cpu` with three priorities, had no P29 violation in one run each. They missed other limits: 82% playing and 4.4% of rebuffering; and 7 moves and one P24. Seed 3 of `--shared-bottleneck` fails P29, before and after the last changes.

## The reference network

The first 62 s, alternately with release 0.4.0 on a quiet machine; p99 in ms.

| | Segment delay | 0.4.0 | Failover delay | 0.4.0 |
| --- | --- | --- | --- | --- |
| da04bb6c | 155, 187, 160 | 167, 160, 165 | 796, 910, 803 | 787, 728, 772 |
| fdb0a720 | 146, 157, 309 | 148, 165, 294 | 790, 858, 885 | 833, 797, 897 |

The last pair's CPUs waited 121 s or more for their host, and the others under 1 s. [The regression](segment-tail.md) is gone within that spread. The whole scenario, with twenty losses, was not run.

## HTTPS

Alternately with 0.4.0, at 33015f9c: HTTP/1.1 had 1.62, 1.86 and 1.86 times the best nginx, against 1.93, 1.92 and 1.89. nginx was faster in the new commit's runs, whose script differs.
vmesh's own medians were 3,686, 3,966 and 4,013 viewers per core; 0.4.0's last runs gave 3,619, 3,966 and 3,732. So no loss shows, although the ratio is lower.

## A node's share

It had never run on enough cores. **It fails:** the subject refuses most joins.

| Code; host | Cores; its delivery thread | Refused | Rebuffering | Mbit/s to viewers |
| --- | --- | --- | --- | --- |
| fdb0a720; CPUs waited 512 s in 173 | 2.95; 0.70 | 73% | 4% | 3,027 |
| 97dedd3a; a fifth of steal | 3.08; 0.76 | 82% | 44% | 3,397 |
| The same with two ladders | 2.29; 0.77 | 94% | 39% | 1,716 |
| 28afedab; the same host | 2.02; 0.50 | 76% | 30% | 2,852 |

No host was quiet. Joins were refused from the first second of viewers. In the last run's log, the triggers were the delivery core, then the viewer threads and the barriers.
The delivery thread takes 0.7 cores for 260 renditions, where `relay_cost` predicts 0.44. With one region, a node should carry a fifth of those renditions; that case was not run.

The rolling upgrade passed from 28afedab's programs, capped at level 1, to fdb0a720's.

## Eight million simulated viewers

`vmesh-fleet-sim --jobs 32 --loss none`, at fdb0a720, one seed, took 158 CPU minutes and 25 GiB. With uplinks 81% full, it refused no join and violated nothing.
A node fetched 38 renditions on average and at most 72, against a goal of 50 and a limit of 31. The highest fan-in was 120. One region per cabinet was not run.

## Others

`channel_cost`, `subscription_cost` and `relay_cost` ran once each at fdb0a720, and are in the manual. The relay's 4.8 and 6.0 CPU seconds per GB are above the 3.9 and 5.4 of earlier runs on other VMs; they were not alternated.
`control_benchmark.py --channels 100000` gave no figure: its client's connection closed while it waited for the nodes. That was not examined.

# Sizing and reading the runs on several hosts

## Problem

One machine carries 90,000 viewers, keeps unsynced writes after SIGKILL, and shares one clock and one loopback
device among all nodes. The surge, the full bitrate and real power loss need separate hosts. The available VMs
have two properties that a cabinet's node does not have:

- A hard limit of 20,000 descriptors per process. A node reserves 8,192, which leaves 11,808 viewers.
- All traffic passes through a user-space tunnel with one thread, on the VM's own cores.

## Finding a size for 900,000 viewers

Three trials of a minute, on 2-core nodes.

| Source, kbit/s | Blocking reloads | Viewers per generator VM | Result |
| --- | --- | --- | --- |
| 120 | All | 25,750 | The generators' tunnel thread reached 96% of a core, and retransmissions began at 9,000 viewers. Throughput fell from 84,000 to 70,000 requests/s: 48 violations. Node processes used 0.4 cores |
| 24 | All | 8,000 | No violation; startup p99 494 ms. A segment woke 8,000 viewers per node at once, which overflowed the interface queue of 2,000 packets: 10,000 drops/s in all. Generator lateness p99 121 ms, so the run was invalid |
| 24 | A third | 7,750 | Startup p99 176 ms, 400 drops/s. Lateness still 112 ms |

The guess that blocking reloads caused the lateness was wrong. The runner started one process per 9,000 viewers, so
one thread handled a host's whole burst. It now spreads a generator host's viewers over its cores. With that and a
third core, lateness p99 is 2 to 3 ms; the two changes were not measured apart. The steady delay limit of the
surge scenarios is 1 s, not the 500 ms of the trials. The runs would also have met 500 ms.

The descriptor limit sets the node count: 943,000 viewers on the 108 nodes that survive a cabinet loss use 74% of
it. Both surges passed at their first complete run, with no change to the product.

Polling viewers each need a read barrier, and were the expected bottleneck. They were not: the thread that runs
barriers used 15% of a core at 63,000 viewers and 14% at 943,000, because barriers are coalesced per rendition.

## What does not shrink

When 810,000 of 943,000 viewers leave at random, every node keeps about 1,200, and so all its subscriptions: 5,052
before and after. Moving the rest onto fewer nodes would cost them a reconnect, to save one copy of each segment
inside a cabinet. When all viewers of a channel leave, its subscriptions end.

Anonymous memory per node rose from 4.1 to 7.1 MiB with 7,500 more connections, and stayed there. A worker keeps
its connection slots, and the next surge reused them: 8.0 MiB at 7,900 connections. Not changed: the survivors are
scattered over the pages, so freeing slots would return little of the 3 MiB.

## Faults

The first run used 2-core nodes with `cores = 2`, and had 6 violations of P15: `rendition_shed` without overload.
A node that had taken over renditions in three successive faults held 12 primaries, which needed 1.0 cores. Its VM
was idle for 1 or 2 of 200 ticks a second: the tunnel, interrupts and stolen time took about 0.9 cores. The node
measured the starvation and paused 720p, as designed, while the checker computed capacity from `node_cores`. The
scenario now uses four cores, with the same seed and load. The lesson for operators is that `cores` must be what
the encoders can really get.

## Harness defects found

| Symptom | Change |
| --- | --- |
| Each shard checked its own history, and reported over 1,300 unverified segments, whose probes ran on other hosts | A shard of several only records |
| Subscriptions and uplink crossings could not be seen from outside | The events `stream_opened`, `stream_closed` and `segment_crossed_uplink` |

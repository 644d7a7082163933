# Lease intervals and timers

An unwatched channel cost 830 packets and over 1,100 wakeups a second, which ruled out 3,000 channels on 1,000 cores. [channel-cost.md](channel-cost.md) had
concluded that rarer heartbeats lengthen a failover. That holds only near a segment's end.

## Counting

```sh
build/sim_test --gtest_also_run_disabled_tests --gtest_filter='ChannelMeasurement.*'
```

The simulator runs one channel of four renditions on 24 nodes, and subtracts the idle cluster. A wakeup is an event of a log core's thread, at least 100 µs after the
last one. Disk and encoder threads are not counted. *Light* is a top rendition of 0.032 cores, and *default* one of 0.48. In the "now" columns the primaries share a node with one replica,
whose messages are local; elsewhere, expect up to a fifth more.

| Per second, 30 frames/s, light | 0.4.0 | Now | Floor | The floor's count, per 2 s segment of 6 batches |
| --- | --- | --- | --- | --- |
| Heartbeats | 280 | 17.5 | 0 packets | They fit the packets of appends |
| Their replies | 140 | 12.5 | 0 packets | The same, with acknowledgements |
| Appends; acknowledgements | 100; 100 | 37; 37 | 18 packets each | Frames to 3 replicas, and the ladder's chunks to 2 remote ones, 6 times; the commit records once |
| Sync notices | 96 | 18 | 9 packets | 2 to the primaries per batch, and 6 between replicas |
| Peer statuses | 12 | 3 | 0 packets | With those 6 notices |
| Checkpoints and their answers; standbys' keepalives | 8; 4 | 8; 4.6 | 8; 0 | 8 standbys |
| **Packets** | **769** | **104** | **About 55** | |
| Wakeups by packets | 435 | 59 | About 45 | Packets that arrive together share one |
| By syncs; by segment files | 85; 12 | 23; 11 | 20; 1.5 | 13 syncs and one batch of files on 3 replicas |
| By encoders; by the publisher | 88; 30 | 9; 30 | 3; 30 | |
| By timers; by link timers | 107; 112 | 5; 1 | 0; 0 | |
| **Wakeups** | **867** | **139** | **About 100** | |

## What each change gains

Packets / wakeups a second. Each row adds to the one above. The rows marked * are other work, described in their own files.

| Change | 30 frames/s, light | 2 frames/s | Default load | The same, reference network | Low latency |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 769 / 867 | 557 / 488 | 788 / 900 | 1,371 / 1,913 | 1,611 / 1,821 |
| Stated intervals, and riding with appends | 388 / 699 | 202 / 358 | 414 / 779 | 997 / 1,622 | 1,729 / 1,944 |
| Replica timers, rare statuses, notices only where awaited, datagram acknowledgements | 392 / 660 | 194 / 313 | 405 / 727 | 692 / 1,191 | 1,283 / 1,632 |
| * One node for a ladder; fewer transport acknowledgements | 202 / 383 | 117 / 185 | 216 / 430 | 364 / 671 | 577 / 795 |
| * Common batches and the transcoders' timers; and no polling tick | 109 / 142 | 95 / 102 | 139 / 204 | 251 / 385 | 551 / 700 |
| Now | 104 / 139 | 91 / 105 | 139 / 202 | 246 / 378 | 554 / 702 |
| Now, but with a fixed interval of 50 ms | 220 / 257 | 204 / 222 | 255 / 316 | 370 / 522 | 554 / 702 |

The third row also sends every frame commit to the primaries, which hides its saving on clean links. In the second, a timer that ran 1 µs late made a low-latency channel's
replicas answer every heartbeat; the rule now has a tolerance.

Real processes, 6 cabinets of 6 nodes with 6 channels at 48 kbit/s and timer encoders, on 3 cores of a host whose load average was 80 to 105. The two versions alternated.
Busy cores rarely sleep, so the CPU figures of both are lower than on an idle host, where 0.4.0 had 0.18 to 0.21 and 0.12.

| Per channel | Cores | Packets/s | Wakeups/s, all threads |
| --- | --- | --- | --- |
| 30 frames/s, 0.4.0 | 0.127, 0.104, 0.102 | 663, 712, 704 | 1,410, 1,388, 1,435 |
| Now | 0.017, 0.021, 0.022 | 101, 98, 100 | 209, 196, 205 |
| 2 frames/s, 0.4.0 | 0.063, 0.082, 0.074 | 534, 546, 516 | 761, 797, 793 |
| Now | 0.015, 0.014, 0.013 | 99, 95, 98 | 174, 185, 190 |

## The interval

A heartbeat that is sent x before the segment's last frame, and states the interval I, lets a successor start at I + 610 ms. That successor has `load` × (the rest of the segment) to encode.
Its delay is no worse than after a failure at the last frame if I ≤ 50 ms + x − `load` × rest. The writer computes this from the frames' arrival times and its last record, so a backlog
or a late publisher shrinks the interval without a rule of its own. The grace of 610 ms after the stated time is that of 0.4.0, so a 500 ms outage has the same margin.

Every failure within one interval has the same expiry. With all of the slack, each phase would be as slow as the worst one, and the p99 would be the tail of that.
The interval therefore uses two thirds. Other ratios were not measured.

Simulated failover delay in ms, on the reference network with clients 13 to 20 ms away, from 300 phases each:

| Lost | Interval | Median in each tenth of the segment | p90 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| Primary, default load | Fixed | 487 396 388 445 447 575 619 681 740 826 | 797 | 894 | 953 |
| | Stated | 501 445 435 663 680 710 737 770 793 825 | 822 | 894 | 931 |
| Primary, light | Fixed | 469 400 390 199 200 411 397 436 588 747 | 716 | 882 | 953 |
| | Stated | 467 399 394 203 266 529 533 554 706 811 | 794 | 881 | 904 |
| Ingest node | Fixed | 425 397 398 399 429 481 522 634 724 825 | 769 | 886 | 953 |
| | Stated | 426 412 409 402 419 481 521 635 717 820 | 797 | 877 | 931 |

**The price:** the p99 is unchanged, but the p90 rises by 25 to 80 ms. A takeover early in a segment takes up to 1.3 s, which `duration_ms` shows although no viewer waits for it.
Joins learn of a silent cabinet from heartbeats, and so up to 560 ms later. A segment that ends early, as at a session's end, has no such protection; H.264 channels expect the shortest recent duration, down to 1.5 s.

Not built:

- **Owners that state their next append.** It would tie the lease to the batching, and be wrong in a backlog.
- **An interval per lease.** The echo's freshness needs one interval per session, so the shortest applies to all.
- **Slack between parts.** Low-latency channels keep 50 ms, and cost five times as much.

## What went wrong

- **Heartbeats had carried more than leases.** Primaries learned frame commits from their replies, a preempted publisher its fencing, and a writer a new membership from its tick. Each now has its own message or call.
  The progress timeout counted from when a replica learned of a commit, which is now up to 610 ms later, so it counts from the frames' arrival.
- **A status that stated 500 ms was followed after 2.5 s,** when its sender became steady. Its peers forgot it, and all three fell back: 6.6 statuses a second instead of 3. Only the count by kind showed it.
- **A simulated host that re-armed its tick at every input starved it** under a CPU quota. I first blamed the protocol for those expired leases.
- **The fixed heartbeats had been the system's elasticity.** They were half of the demand, and shrank under overload. Without them, a late segment kept its leases at 50 ms, so lateness added work.
  `--cpu-quota` derives its quota from the steady demand, which is now about a third, and failed as follows:

| Change | Failed seeds |
| --- | --- |
| Before any of this work | 0 of 30 |
| Stated intervals and common batches, with an interval of three times the quorum's excess processing delay | 11 of 66 |
| A segment that is over 200 ms late lengthens the interval; fewer heartbeats join appends | 7 of 66 |
| A processing delay is no stale echo; each session uses its own link's delay. Other changes came between | 1 of 55; after a rebase, 3 of 55 |
| A holder reads its replies after a stall, before it releases | 2 of 66 |

**Open:** those two seeds miss P15's 15 s by a delay of 5 and 10 s, at a quota of 125%. In a similar seed the busiest node stayed saturated, with its subscriptions, notices and barriers at
about 1.5 times their steady rate, and a primary's window of 128 frames took a round trip of over 2 s. The steady demand without a fault drifts by only about 5%, so the quota's measurement is not the cause.

## Timers

Writers, candidates, sessions, replicas and the scrubber each have a timer. A replica's periodic work has a slack of 550 ms, and runs at the end of an input. Only a lease's deadline wakes it.
A timer that has reached its deadline does not run with an input: the host first reads its sockets, where the heartbeats that cancel it may be.

The scrubber read 25 files a second without end once a node had 750 files, which no short measurement shows. It now reads up to 16 at once, and starts a pass over 1,200 files every 4 minutes instead of every 48 s. That gain is computed, not measured.

## What stands in the way

At 139 wakeups against about 100, the rest is in segment files (11), checkpoints and standbys' keepalives (13 packets), and the publisher's 30 frames.
On the reference network, parity and its acknowledgements add 107 packets, and jitter separates packets that would share a wakeup.

**Replicas that record a commit themselves** were neither modelled nor built. A listing needs the proof on two disks, so the path would be the chunk, the notices, a sync and the notices of the proof: one trip
less than now, not two. With the wait for a dead primary's commit record, I estimate 15 ms of segment delay and 45 ms of the worst failover. It changes the write-ahead log's entries and what a merge may list.

# Failover delay

## Problem and roofline

The delay of a segment in a failover is largest when the cabinet fails just before the segment's last frame. An outage
of 500 ms must move nothing, so nobody can act before about 560 ms: the outage, the heartbeat before it and the one
after it. A broadcaster whose ingest node is lost waits 600 ms by its protocol. One frame of 720p costs 16 ms. A takeover
then needs four to five round trips (notice, request, frames, append, commit notice and push), and a new ingest node seven.
The floor is about 0.62 s plus those round trips.

## Measuring

With random phases, only a few of 300 samples fall near the worst phase, so the p99 moves by more between seeds than
any one change gains. `failover.json` has random phases and gives the headline. Changes were timed with
`failover_worst_phase.json`, in which every channel's last frame is due 6 ms after each loss.

Two debug events were added so that the checker can split each delay. The first run, at a 10 ms round trip, showed
three patterns (milliseconds):

| Lost | Delay | Detection | Acquire | Replay | Commit | Delivery |
| --- | --- | --- | --- | --- | --- | --- |
| The 720p primary | 835 | 693 | 11 | 108 | 6 | 17 |
| Ingest node and the primary's frame source | 798 | 592 | 12 | 174 | 7 | 14 |
| A primary and the replica that pushes to the relay (a later run) | 773 | 645 | 11 | 3 | 7 | 107 |

The expectation was that acquisition and connection setup would matter. They do not: acquisition is one round trip, and
standbys keep their connections. The second row was a surprise. No primary moves in it, and at a 50 ms round trip it was
the worst of all, 1,109 ms.

## Each change by itself

Each row adds one change to the row above. Three runs of six losses each, at a 10 ms round trip, alternating in two groups
of three rows, on tmpfs and on a machine whose load average was near 100. That load stretches the replay, and caused the
maxima above 1 s, in which every stage was slow. Bold marks the column that the change aims at.

| Change | Maximum of each run | 720p takeover, median | Its replay | Detection, mean | Ingest losses with over 120 ms of replay | Deliveries over 50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| None | 1023, 866, 892 | 852 | 127 | 680 | 5 of 83 | 5 of 209 |
| Shrinking chunks | 828, 895, 828 | 783 | **66** | 677 | 12 of 75 | 4 of 193 |
| Silent frame source | 806, 1222, 1049 | 796 | 80 | 678 | **0 of 82** | 10 of 192 |
| 660 ms lease | 899, 794, 791 | 749 | 64 | **641** | 0 of 62 | 9 of 188 |
| Probe when overdue | 795, 786, 811 | 744 | 66 | 638 | 0 of 61 | **3 of 177** |
| Tick at expiry | 774, 809, 785 | 745 | 70 | **634** | 1 of 75 | 5 of 193 |

- **Shrinking chunks.** A loss x before the due time delays the segment by the lease, less x, plus 0.48 times x and
  the uncommitted media. Only chunks near the end of a segment therefore count. A chunk is now no longer than the rest of
  its segment: 12 chunks instead of 10, where a uniform 67 ms would need 30. Three frames remain to replay, because the
  second to last is still being encoded when the last is due.
- **Silent frame source.** A reader left its source when other replicas reported newer frames. Without an ingest node
  there are none, so the 80 ms timeout began only after the broadcaster had resumed. The reader now also leaves a source
  that alone has answered no heartbeat for 200 ms.
- **660 ms lease.** A replica saw a gap of up to 50 + 500 + 50 ms for an outage of 500 ms. A holder now sends at every
  10 ms tick once half of its lease has passed unrenewed, so the gap is at most 560 ms and the margin is still 100 ms. A lost
  heartbeat after the outage costs 10 ms of it instead of 50. The price: a *paused process* keeps its lease for 610 ms
  instead of 650.
- **Probe when overdue.** A relay renews its subscriptions once a second, so it often still waited for a dead replica's
  push. It now probes that source while a segment is 100 to 600 ms late. The counts above are within the noise, since the
  probe's second request hides most cases. In `ReplacesDeadPushSourceWhileSegmentIsOverdue` the segment arrives within 20 ms at
  every phase; the old path waited 50 ms and a round trip before it fetched.
- **Tick at expiry.** 4 ms of detection, and not visible in the total.

## Rejected without building

- **A 620 ms lease.** One lost heartbeat before an outage would use the whole margin.
- **Heartbeats every 25 ms.** 25 ms less, for twice the datagrams of every node at all times.
- **Frames with the grant.** It saves one round trip when the standby is not a replica, but puts 600 KB ahead of the grant
  on a stream whose congestion window has decayed.
- **Requests held at the replica until the expiry.** One round trip less. But a single replica that misses heartbeats would
  raise its epoch against a healthy holder, which is what the probe prevents.
- **No probe for a broadcaster's claim.** One round trip less on a path that is the shorter one up to about 20 ms.

## What the emulation leaves out

The round trip is added to messages inside the nodes. It does not apply to TCP or TLS handshakes, slow start, broadcasters or
viewers. On a real network, a reconnecting broadcaster adds its own round trips, and a new ingest node may have to dial the replicas.

## The total against `baseline`

`docs/performance.md` has the table. It does not show a gain at random phases: p99 695 and 848 ms against 759 and 735, from two
valid runs each, where three alternating ones were planned. The 848 came from one loss whose acquisition took 149 ms instead
of 12, while another benchmark filled the same disk; a grant waits for a sync. That sharing was a mistake in the plan.

The first attempt ran the four round trips at once, on about 20 of 32 vCPUs. The hypervisor made the guest wait 304 and 982 CPU
seconds, encoders starved, and renditions were shed. The worst samples then had 0.9 to 1.4 s of replay, often for segments due
seconds after the loss. Run one cluster at a time. The runs at 0, 20 and 50 ms still have to be repeated that way.

Whole-GOP commits double the delay (p99 1,501 ms), and save a third of the syncs and no bytes. Chunks stay.
`link_flap.json` passes with the 660 ms lease: its 450 ms outages move nothing.

## Other measurements made on the way

- **A whole node** had no rebuffering before responses were paced, and 21.7% afterwards. The second run also changed the declared uplink
  to 25 Gbit/s and BBR to CUBIC, and added peer TLS. The cause is not isolated. Viewer threads cost 0.97 s/GB in the first run,
  against 0.42 in the one-core benchmark, which leaves a node only half a core spare.
- **Response times while a cabinet fails at peak** (35,400 viewers): p99.9 was 7.0 s for blocking reloads, 1.8 s for plain ones and
  1.3 s for segments, against 1.5, 1.1 and 1.0 s without the fault. Both runs were invalid: the generator ran 0.8 to 1.9 s late on a starved
  guest. The 7 s matches the generator's timeout for a reload held by a silent node.
- **Plain HTTP playlists:** 68% of the viewer thread's samples are in the kernel, and the parser takes 3%. Nothing was changed.
- **Waits** with 50 channels at a tenth of the bitrate on disk did not finish within the 3 minutes that the run had left.

## The repeat on a machine of its own

Each guest was fresh, and ran nothing else. Its host still had other tenants, so the table gives the CPU time that the hypervisor
withheld. Delays are p99 / maximum in ms.

| Commit | Clusters at once | Seed | Withheld, s | 10 ms | The other round trip |
| --- | --- | --- | --- | --- | --- |
| 39a5911 | 3 | 101 | 651 | 1,209 / 1,312, one P15 violation | 0 ms: 894 / 1,500 |
| 39a5911 | 3 | 102 | 243 | 692 / 738 | 20 ms: 703 / 802 |
| 39a5911 | 3 | 103 | 4 | 715 / 739 | 50 ms: 973 / 993 |
| `baseline` | 2 | 301 | 1 | 798 / 835 | 50 ms: 1,025 / 1,070 |
| 929af0c | 2 | 301 | 1,142 | 775 / 851 | 50 ms: 960 / 995 |
| `baseline` | 2 | 302 | 217 | 721 / 807 | 20 ms: 811 / 855 |
| 929af0c | 2 | 302 | 3 | 669 / 689 | 20 ms: 727 / 791 |
| `baseline` | 2 | 303 | 190 | 819 / 855 | 0 ms: 709 / 801 |
| 929af0c | 2 | 303 | 2 | 715 / 738 | 0 ms: 654 / 689 |

The first three have no partner: `baseline` has no `--set`, which was not checked first. Today's `vmesh-bench` cannot drive it either,
since it needs TLS on the admin port. Each version therefore runs its own checker, whose delay measure is the same, on an edited scenario.

At seed 101 most slow samples were at the first loss. The guess was first-touch page faults of a fresh guest, so later guests touched
40 GB beforehand. One of them was then disturbed even more, so that guess is not the whole cause. All six pairs favor the new version, by 23
to 104 ms, but the disturbance differs within each pair, so the size of the gain is uncertain.

### What lies above the floor

No change to the takeover came of this; the samples gave no reason for one.

- **The acquisition of 149 ms did not return.** In the 2-cluster runs that were not disturbed, the worst samples acquire within 11 ms of one round trip.
- **Long replays cost little.** Replays of 200 to 300 ms belong to losses 170 to 280 ms before the due time, whose detection
  is shorter by as much. They are the frames that arrived during the lease, at 16 ms each.
- **Detection above the lease** (733 ms at 20 ms, 850 at 50 ms) belongs to segments that were due before the loss, and synced, but whose commit
  notice died with the primary. Replicas that acknowledge to each other would remove those samples. But a loss just before the last append
  remains, only about one round trip shorter, and the commit rule would need a new proof. Not built.
- **The assumed 30 frames/s** applies only to a rendition that has never had a frame. A takeover reads the rate from the checkpoint.
- **Chunks pushed to edges** were not tried again. Delivery is 2 to 42 ms of those samples.

### Outages of 500 ms

Nine outages moved nothing beside the three-cluster runs. Later, on the shared machine and beside a sanitizer build and the simulator, one of three was
followed by a `cpu_overload` move 1.2 s after it ended, from a node outside the affected cabinet. Whether the outage's backlog contributed was not examined.
Twelve more, at a lower load, moved nothing.

### Segment delay

Alone on a guest, the p99 is 57, 49 and 67 ms, against 48, 37 and 66 for `baseline`. With 480 samples it is the fifth worst, and 16 samples are first
segments. Those took 25 to 62 ms to deliver in the worst cases, where the median is 7 to 19. The guess is connections that open on first use; it was
not tested then; [segment-delay.md](segment-delay.md) continues. On a busy machine, the late generator timers were those of the viewer processes (8 to 10 ms at p99), more than the probes' (4.5).

### Waits at ten times the size

With 50 channels on disk, the command failed twice with a 503 on a shared machine, at load averages of 130 to 490. It completed in 3.5 minutes on an idle
one, with no lease lost, so the 3 minutes of the first attempt were too few in any case. It writes 180,000 segment files, with two syncs each. In the first failure
leases expired, which suggested a core thread that waits for the disk. In the second, thread states were sampled every 100 ms, and no main thread was ever in disk wait.

Repair is the longest wait, 77 s. It is the rate limit: a node that receives two channels copies 1.7 GB at 32 MiB/s. The default stays, since no viewer waits for it, and the cost of a higher one to the
syncs of live channels was not measured.

## The repeat with secure defaults, at 619e9eb

The same method with seeds 401 to 403, two clusters at once. None of the twelve cluster runs had a violation or was invalid.
This time the host was quiet for both versions: it withheld 2.9, 1.6 and 3.4 CPU seconds from 619e9eb, and 5.1, 17.9 and 1.3 from `baseline`.
At 10 ms the p99 is 686, 671 and 694 ms against 730, 766 and 764, so the ranges no longer overlap. At 20 ms there is no gain: 748 / 788 against
752 / 779, where 929af0c had 727 / 791 with another seed. One pair cannot separate that from the phases of the seed.

| Round trip | Seed | p99 / maximum, ms | Tag `baseline` | The worst sample: detection | Acquire | Replay | Commit | Delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 401 | **686 / 703** | 730 / 791 | 555 | 23 | 99 | 12 | 14 |
| 10 ms | 402 | **671 / 713** | 766 / 813 | 596 | 12 | 50 | 17 | 38 |
| 10 ms | 403 | **694 / 713** | 764 / 841 | 659 | 16 | 10 | 6 | 22 |
| 0 ms | 403 | 641 / 694 | 716 / 790 | 657 | 1 | 23 | 1 | 11 |
| 20 ms | 402 | 748 / 788 | 752 / 779 | 650 | 29 | 60 | 11 | 38 |
| 50 ms | 401 | 903 / 932 | 979 / 1,059 | 797 | 51 | 0 | 0 | 83 |

The next rows are those of 929af0c. The hypervisor withheld 1,142 CPU seconds from vmesh at seed 301, and about 200 from `baseline` at each other seed.

| Round trip | Seed | p99 / maximum, ms | Tag `baseline` | The worst sample: detection | Acquire | Replay | Commit | Delivery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 301 | **775 / 851** | 798 / 835 | 554 | 13 | 56 | 41 | 189 |
| 10 ms | 302 | **669 / 689** | 721 / 807 | 557 | 12 | 98 | 8 | 14 |
| 10 ms | 303 | **715 / 738** | 819 / 855 | 666 | 13 | 29 | 13 | 18 |
| 0 ms | 303 | 654 / 689 | 709 / 801 | 667 | 1 | 18 | 1 | 2 |
| 20 ms | 302 | 727 / 791 | 811 / 855 | 733 | 22 | 0 | 0 | 36 |
| 50 ms | 301 | 960 / 995 | 1,025 / 1,070 | 616 | 51 | 181 | 63 | 83 |

## The repeat at f1ca743

Since 619e9eb, chunks are pushed ahead, writers release degraded links, and a new writer prefers a quorum outside the previous holder's
cabinet. The concern was that the delivery and acquire stages had grown. The method is the same, with seeds 501 to 503. No run was repeated,
and none of the twelve had a violation or was invalid. Delays are p99 / maximum in ms, in the order of the runs.

| Commit | Seed | Withheld, s | CPU time, s | 10 ms | The other round trip |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 501 | 3.1 | 2,469 | 783 / 859 | 50 ms: 995 / 1,110 |
| f1ca743 | 501 | 1.1 | 2,653 | 709 / 751 | 50 ms: 965 / 974 |
| `baseline` | 502 | 1.0 | 2,396 | 745 / 852 | 20 ms: 819 / 911 |
| f1ca743 | 502 | 0.9 | 2,605 | 683 / 718 | 20 ms: 761 / 810 |
| `baseline` | 503 | 1.0 | 2,384 | 748 / 857 | 0 ms: 651 / 769 |
| f1ca743 | 503 | 2.5, with the outage run | 3,145, with the outage run | 716 / 741 | 0 ms: 631 / 702 |

All six pairs favor f1ca743, by 20 to 74 ms at p99. The guest used 7 and 9% more CPU time in the two comparable pairs, generators and checker included.
At 10 ms the median p99 is 709 ms against 748, a gain of 5% where 619e9eb had 10% (686 against 764). The ranges of 619e9eb and f1ca743
overlap, and their seeds differ, so these runs neither show nor exclude a regression of about 20 ms. At 50 ms the margin to the goal is only 35 ms.

The stages of the worst sample of each run, and the upper median / maximum of two stages over its 20 worst samples, in ms:

| Round trip | Seed | Due after the loss | Delay | Detection | Acquire | Replay | Commit | Delivery | Acquire, 20 worst | Delivery, 20 worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 ms | 501 | 12 | 751 | 648 | 28 | 48 | 9 | 18 | 14 / 31 | 15 / 28 |
| 10 ms | 502 | 26 | 718 | 629 | 13 | 50 | 8 | 18 | 12 / 15 | 15 / 22 |
| 10 ms | 503 | -38 | 741 | 696 | 12 | 17 | 7 | 9 | 12 / 17 | 16 / 31 |
| 0 ms | 503 | 84 | 702 | 573 | 25 | 99 | 1 | 4 | 2 / 25 | 4 / 16 |
| 20 ms | 502 | -61 | 810 | 728 | 25 | 0 | 0 | 57 | 22 / 27 | 25 / 57 |
| 50 ms | 501 | -26 | 974 | 671 | 51 | 139 | 30 | 83 | 52 / 54 | 60 / 84 |

- **Acquire** is still one round trip and 2 to 4 ms at the median. Two worst samples took 18 and 25 ms more than a round trip, where those of 619e9eb
  took at most 13 ms more. The cause was not examined.
- **Delivery** shows no growth at 10 ms: 9 to 18 ms in the worst samples, against 14 to 38. At 20 ms it is 57 against 38, in one sample each.
- **Detection** is the stage that is longer in the worst samples at 10 ms: 629 to 696 ms, against 555 to 659. It counts from the due time, so it depends on
  the phase. Counted from the loss, it is 645 to 667 ms in all six worst samples, which matches the 660 ms lease.

`link_flap.json` with `--set faults.0.for_s=0.5 --set seed=504` then ran alone, and passed without a violation. Its three outages of 500 ms moved no lease.
Its six outages of 2 s caused two moves, both at the first, and no rendition moved twice. Earlier commits had no expired lease in 24 outages of 500 ms.
The later release of a lease on an unstable quorum ([degraded-links.md](degraded-links.md)) is not in f1ca743, so these runs do not cover it.

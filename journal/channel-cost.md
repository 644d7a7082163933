# The cost of a channel

In release 0.2.0 a 6 Mbit/s channel cost 0.26 cores outside its encoders, an off-air channel still renewed four leases, and 1,000 processes
on 32 cores carried 100 channels. The goals were 0.087 cores, 0.0005 cores and 1,250 channels. **Only the second is met.**

Unless stated, figures are from one 8-vCPU AMD EPYC VM, on loopback with an MTU of 65,536, with timers for encoders.

```sh
unshare -n sh -c 'ip link set lo up; tools/channel_cost.py --vmesh PROGRAM --seconds 8'    # --off-air 200
```

## On air

Two alternating series, of three runs for each program:

| Per channel | Cores | Switches/s of protocol threads | Of write-ahead log threads |
| --- | --- | --- | --- |
| Release 0.2.0 | 0.248, 0.272, 0.270 | About 1,160 | About 940 |
| Now | 0.207, 0.177, 0.180 | About 770 | About 540 |
| The new transport and storage, without the changes below | 0.238, 0.250, 0.289 | 1,127-1,154 | 864-900 |
| Now | 0.162, 0.196, 0.179 | 752-786 | 495-527 |

The changes were timed only together. The last column follows from the code, and is no measurement.

| Change | What it removes |
| --- | --- |
| Frames replicate in batches of up to 200 ms | Messages and syncs of the frame log. A batch is at most a fifth of the rest of its segment, so that an encoder that is busy two thirds of the time finishes it before the last frame. An `ACK` may come 250 ms later |
| A replica answers every second heartbeat | 10 of the 40 packets/s of each liveness session |
| Routine messages cause no follow-up tick | Up to 80 of a busy node's 100 ticks/s |
| Unawaited acknowledgements and standby statuses are datagrams | Their timer, their acknowledgement and, on a lossy link, their duplicate |
| A primary that is a segment behind appends fewer chunks | Messages while it catches up; nothing in steady state |

### What they cost in delay

| p99, ms; not alternating | Before | After |
| --- | --- | --- |
| `reference_network_small`: failover; segment delay | | 732, 732, 748; 150, 102, 125 |
| `segment_delay`, whose limit is 50 | **78**, in one run | **90, 77, 88** |

`segment_delay` fails on this VM either way; its encoders burn 3.5 of the 8 vCPUs. These runs cannot exclude a regression of about 10 ms.

### Batches only for encoders that have time

Batches alone, with `frame_batch_duration` of 200 ms and off, on loopback. The quiet machine had 32 cores, and ran the variants and release 0.2.0 alternately.

| | Batches | Single frames | 0.2.0 |
| --- | --- | --- | --- |
| Cores per channel | 0.168, 0.155 | 0.233, 0.251 | |
| `segment_delay` p99 on the quiet machine, ms | 40, 41, 42 | 34, 34, 33 | 33, 33, 33 |
| `failover_worst_phase` there | 764, 740, 746 | 734, 739, 728 | 749, 767, 756 |
| `segment_delay` on 10 cores of a shared machine | 88, 90, 77 | 53, 62, 62 | |
| `cpu_overload`, steady delay p99 | 714, 662, 912 | 276 | |

On the quiet machine, three scenarios then ran at a time, on 10 or 11 cores each. Failover p99 / segment delay p99, in ms; the host withheld 306 and 635 CPU seconds in the first round, and under 36 later:

| | Batches | Single frames |
| --- | --- | --- |
| `reference_network` | 875 / 145; 789 / 142; 774 / 132 | 949 / 152; 810 / 136; 784 / 118 |
| Without loss | 829 / 147; 865 / 137; 796 / 144 | 906 / 137; 824 / 132; 795 / 123 |
| `failover` | 841 / 179; 769 / 149; 730 / 156 | 847 / 166, with six violations; 781 / 122; 728 / 113 |

**Wrong guess:** that batches had caused the slower failovers on rented VMs. Withheld CPU time moves that figure, and batches do not.

They save a third of the cost, for 8 to 40 ms of segment delay on a quiet machine. An encoder that is busy over two thirds of the time, or that shares its core, cannot make up for the withheld frames.
**Wrong guess:** that single frames in a segment's last 800 ms would be enough. That gave 95 and 70 ms on the shared machine, for 0.199 cores.

A primary now asks for single frames, for 60 s, when a segment's last frame has queued behind two others. My first version failed a `--cpu-quota` seed: a node whose protocol thread was behind also saw such queues,
and the extra messages kept it behind. The request now ends when the processing delay exceeds 50 ms.

### Roofline

| Per channel | Floor, computed | Measured |
| --- | --- | --- |
| Bytes between nodes | 9.5 MB/s: 0.75 to three replicas and four primaries, and 1.4 of chunks to three replicas | |
| Cipher and copies | About 0.01 cores: two cipher passes at 4 GB/s, and three copies at 8 GB/s | 0.02 in OpenSSL; 0.007 in `memmove` and `_copy_to_iter` |
| Wakeups of protocol threads | Liveness alone is up to 550/s: 15 sessions of 30 packets/s, and five timers. Channels share some of it on 12 nodes | 770/s, at 170 µs each |
| Syncs | 75/s: five logs, three replicas, one per 200 ms | 520 switches/s of their threads, and 0.04 cores |
| System calls | About 2,000/s: three per wakeup and per sync | 10,600/s, including the publisher and a share of etcd |

**Wakeups bind, not bytes.** At 170 µs each, the goal allows about 500 a second and no disk at all, which liveness alone can use up.
The profile is flat: 43% kernel, 25% vmesh, 15% libc, 11% OpenSSL and 2% protobuf. The largest symbol is the kernel's
`_raw_spin_unlock_irqrestore` at 9%; `memmove` has 3%, so reference-counted payloads were not built. The rest needs rarer heartbeats,
which lengthen a failover, or many channels on the same pairs of nodes, which concentrates takeovers. The latter was not tried.

## Off air

Replicas wake a primary only for an open session or unfinished output, and tell it when to release its lease. Replicas that agree on their
tails stop their statuses. The price is a new epoch at the start of each broadcast.

| Cores per channel | 40 channels | 200 channels |
| --- | --- | --- |
| Release 0.2.0 | 0.0138, 0.0114, 0.0133 | |
| No leases and no statuses | | 0.00032, 0.00022, 0.00028 |
| Also, controllers forward reports together with their summaries | **0.00055, 0.00055, 0.00051** | 0.00023, 0.00020, 0.00024 |

The second change is within the noise. With 40 channels the goal is just missed: three quarters of that cost is in the controllers.

## Packets at low frame rates

The channels of `multi_host_fleet.json`, six of them, on 20 cabinets of one node with the reference network, 60 viewers and the probes.
The figure is the sum of the nodes' `vmesh_peer_sent_packets_total` before the fault. One run each; all passed.

| Frames/s | `heartbeat_interval`, `lease_duration` | Packets/s per channel |
| --- | --- | --- |
| 2, before the changes | 50 ms, 660 ms | 1,120 |
| 2 | 50 ms, 660 ms | 850 |
| 1 | 50 ms, 660 ms | 820 |
| 1 | 110 ms, 660 ms | 720 |
| 1 | 200 ms, 1,200 ms | 630 |
| 1 | 250 ms, 1,500 ms | 590 |

**Wrong guess:** that one frame a second and rare heartbeats would reach the 400 that 3,000 channels need on our VMs. About 470 packets/s depend on
neither. They were not counted by kind. Likely causes are each segment's commit notices and delivery, and that a lossy link sends a small message twice and acknowledges it separately.

Counted by kind, on 250 nodes with 30 channels at 2 frames/s, 50 viewers and the probes, a channel had 833 packets/s and 0.16 cores:

| Per channel and second | Count |
| --- | --- |
| Heartbeats; their replies; their ticks | 270; 135; 109 |
| Delivery subscriptions; notices. The clients made one join a second per channel, and each subscribes to the whole ladder | 82; 139 |
| Packets without a message; timers of links | 136; 156 |
| Appends, acknowledgements and sync notices | 72 |

A 6 Mbit/s channel on 12 nodes has about 1,090 events a second: 405 of liveness, 120 encoder results, 100 syncs, and 280 log messages. **Not built**, with the estimated share of those events:
one answered heartbeat per 100 ms (13%; it leaves 45 ms of margin in a 500 ms outage), one wakeup per batch of encoder results (7%), and syncing unawaited chunks with the next frames (4%, and 45% of the syncs). Together they would give about 0.12 cores.

## 1,000 processes

`thousand_nodes.json` on a 32-vCPU AMD EPYC VM that ran nothing else, changed to 45 s, 24 kbit/s, one frame a second, 250 ms heartbeats and 1.5 s leases.
All channels start together, a fifth churn, and a cabinet loses power at 32 s. One run each; **all failed**, so the scenario keeps its 100 channels.

| Channels | Busy cores, with the load generator | Median segment delay | Leases moved | Violations |
| --- | --- | --- | --- | --- |
| 150 | 26-30 | 0.75 s | 36 | 2,591: P3, P7, P9, P10, P13, P15, P17, P24 |
| 250 | 27-31 | 36 s | 8 | 6,722: P3, P6, P7, P9, P10, P12, P13 |
| 1,250 | 29-32 | Never arrived | 2 | 28,208: P3, P7, P9, P10, P12, P13, and one crashed process |

The goal leaves 0.026 cores per channel, or 150 wakeups a second. A channel took 0.19 cores, as in release 0.2.0, although heartbeats were five times rarer.
Past the host's CPU, leases hardly move, but the cluster does not shed channels: all of them slow down. The load lasted until 6 s before the end, so these runs say nothing about recovery.
Their histories were not kept.

### The violations, at a quarter of the size

The same scenario with 25 cabinets of 10 nodes, on 8-vCPU VMs with 32 GiB. The programs were a development build of the overload work, not the release.
One run each; all failed. Each history was checked again, to count its violations by message.

| Channels | Viewers | Segments recomputed, all correct | P6: reached no probe | P3: retries got no response, or 503 | P7: not listed in time | P7: lost |
| --- | --- | --- | --- | --- | --- | --- |
| 60 | 50 | 2,857 | 0 | 305 | 125 | 0 |
| 150 | 50 | 938 | 0 | 581 | 134 | 0 |
| 310 | 50 | 83 | 0 | 192 | 144 | 0 |
| 60 | 200 | 3,119 | 0 | 267 | 97 | **1** |
| 90 | 200 | 4,370 | 9 | 495 | 140 | 0 |
| 1,250 | 200 | 8 | 0 | 17 | 112 | 0 |

- **No wrong byte was found,** and no 404 or 410 was recorded; `GapFetcher`, which fetches the segments that a probe skipped, records no failures. All nine P6 reports are segments that no probe fetched, so their bytes are unverified.
  The 37 of the 250-channel run are probably of that kind. The largest runs delivered too little to prove much.
- **One report of lost acknowledged frames is unexplained.** The checker prints "lost, since later frames are saved" when a probe has fetched a later source segment
  but not this one. A probe that starts late fetches earlier segments separately, so timeouts alone could cause that. A real loss is not excluded:
  the VMs were deleted before this history was examined or copied. To decide, repeat the fourth row and look for that segment's commit in the nodes' logs.
- The runs end while overloaded, so they do not show that late frames are listed eventually.
- **The process exit did not recur, and its cause is unknown.** `dmesg` showed no out-of-memory kill or segmentation fault, and only etcd wrote to `output.log`.
  The `crash` check also covers etcd, so the process need not have been vmesh.

The report of lost frames and the exit were [examined later](saturation.md).

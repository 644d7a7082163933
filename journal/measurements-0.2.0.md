# Accounts of single runs

These sections were the manual's performance page. Unless one says otherwise, it measures release 0.2.0, whose peers used TCP. `docs/performance.md` keeps the current figures.

## The reference network on separate hosts (0.3.0, at 326a41b)

`multi_host_reference_network` has one VM per node, ten channels with real encoders, and about 800 failover samples. The VMs' network is a user-space tunnel on their own cores.
Nodes have `cores = 4`; two more vCPUs leave those four to the node. The cabinets fail in rotation, by a packet filter and SIGKILL.

| vCPUs | Loss | TCP | Failover p99 / maximum | Segment delay p99 | Violations | Release 0.2.0: failover p99; segment delay p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 0 | CUBIC | 832 / 926 | **173** | 0 | |
| 6 | 1% | CUBIC | 836 / 913; 833 / 918; 841 / 984 | 180; **208**; 174 | 0 | |
| 6 | 3% | CUBIC; BBR | 797 / 988; 812 / 874 | 183; 164 | 0 | |
| 4 | 0 | CUBIC | **1,035** / 1,152 | **182** | **13** | 1,497; 334 |
| 4 | 0 | BBR | **867** / 1,085 | **194** | **3** | 1,063; 308 |
| 4 | 1% | CUBIC | **1,002** / 1,230 | 182 | **8** | Never recovers |
| 4 | 1% | BBR | 961 / 1,398 | 188 | **6** | 4,266; 537 |
| 4 | 3% | CUBIC; BBR | 970 / 1,152; 932 / 1,190 | 170; 171 | **4**; **4** | |

**Bold figures here miss their goal.** Every violation is of P17: a node that had just taken over gave a rendition away for `cpu_overload`, because its encoders share four vCPUs
with the tunnel. Set `cores` to what the encoders can really get. Of the segment delay's p99, 75 to 125 ms can be the viewer's own download through the tunnel.

| Stage of the segment delay at 1%, on one machine: median / p99 | This release | Release 0.2.0 |
| --- | --- | --- |
| Until the last chunk is appended | 43 / 63 | 82 / 313 |
| Commit | 22 / 26 | 25 / 75 |
| Relay tree | 20 / 48 | 40 / 362 |
| Playlist and segment requests | 1 / 27 | 2 / 45 |

### At a CPU quota

**Nodes that are out of CPU stall more than those of release 0.2.0.** `small_disks` gives seven nodes 0.25 cores each, about what its load needs. In eight alternating runs,
three had waits over 4 s, and two of those had not recovered by the end. Release 0.2.0 had violations in three too, but no failover delay over 1.8 s. An earlier build passed one run with 0.5 cores.

## Delays without faults

```sh
build/vmesh-bench run scenarios/segment_delay.json --out /tmp/delay    # --set seed=921
```

Twelve nodes carry four 6 Mbit/s channels at the default encoder cost to 400 viewers. Each run has 480 samples, first segments
included. On an 8-vCPU VM with timer encoders, the p99 is 40 to 51 ms in four runs, alternating with 38 to 55 ms for release 0.2.0.
The tables are of release 0.2.0, on 32-vCPU AMD EPYC guests. Every run is valid and has no violation.

| Segment delay, median / p99 | Three runs, ms | Goal |
| --- | --- | --- |
| Loopback, on tmpfs, beside builds and other clusters | **12 / 40, 12 / 40, 13 / 33** | 50 at p99 |
| Loopback, on disk, alone on the guest | **17 / 34**, 34 / 101, **16 / 33** | The same |
| A 50 ms round trip emulated between cabinets, on tmpfs, beside other clusters | 173 / 230, 160 / 218, 163 / 211 | 250 at p99: four round trips + 50 |

A starved host misses the goal: the hypervisor withheld 96 CPU seconds from the run with 101 ms, and 0.1 from the other two on disk.
For [a lossy network](../docs/performance.md#failover-delay), see above.

| [Stage](../tools/bench/CHECKER.md#measures) of the first run on disk | Median / p99, ms | Floor |
| --- | --- | --- |
| Until the last chunk is appended | 11 / 26 | One frame's encoding, 16 ms for 720p, after one sync |
| Commit | 2 / 7 | One sync |
| Relay tree | 2 / 9 | A copy and a digest of the segment per node. Its chunks [travel ahead](../src/protocol/delivery/README.md#chunks-ahead) |
| Playlist and segment requests | 1 / 6 | |

### Read barrier

`segment_delay` with 15,000 viewers of 120 kbit/s channels and a 10 ms round trip; three runs on a busy machine.
[The journal](../journal/read-barrier.md) has the command. Each scheme keeps P8.

| Scheme | Playlist median / p99, ms | Cores of 12 nodes, without viewer threads |
| --- | --- | --- |
| A barrier at most every 20 ms (the default) | 26-27 / 67-68 | 2.7-3.4 |
| At most every 100 ms | 147-150 / 319-374 | 1.8-2.0 |
| The player sends `_HLS_msn`, and needs none | Held until the next segment | 0.9-1.1 |

## A whole node

```sh
build/vmesh-bench run scenarios/whole_node.json --out /tmp/whole_node
```

Each of three four-core nodes has five transcoders, five replicas and 5,000 HTTPS viewers at 3 Mbit/s, paced for 25 Gbit/s
under CUBIC. Hardware: the otherwise idle [AVX2 guest](#delivery), over loopback, on tmpfs.

| Figure | Three runs | Goal, peer or floor |
| --- | --- | --- |
| Rebuffering | 0, 0, 0 | Under 0.1% |
| Violations, refused joins, leases lost | 0 in each | 0 |
| Cores per node: viewers | 1.46, 1.50, 1.48 | 0.83 for the cipher and the kernel; nginx would need 2.2 at its [rate below](#delivery), or 1.5 with Nagle's algorithm, without handshakes |
| Cores per node: encoders; everything else | 1.46; 0.19 to 0.20 | The encoders' configured cost is 1.45 |
| Anonymous memory per node, MiB | 154, 159, 157 | |
| The same per viewer, KiB | 31.6, 32.5, 32.1 | Under 32, **narrowly missed** in two runs |
| p99.9 of blocking reloads, ms | 105, 80, 90 | |
| p99.9 of joins, ms | 71, 78, 83 | |
| p99.9 of segments, ms | 1,860, 2,095, 2,313 | 1,280: all viewers fetch together, at 64% of the paced rate |

[Connections](#delivery) take half of that memory. The rest is mostly the segment cache, which does not grow with viewers. A channel
costs 0.12 cores outside its encoders, over all nodes, and on a disk writes 2.7 bytes per byte retained.

The scenario needs its cores. When other work takes them, renditions move or pause. A node whose viewer threads stay
overloaded [withdraws renditions](../docs/playback.md#overload), and these viewers, which do not adapt, then stall.
One thread reaches that point near 4,000 viewers.

### Slowest requests

`scenarios/reload_burst.json` wakes 12,000 blocked HTTPS reloads on four nodes with each segment, of 30 KB.
`reload_burst_cabinet_loss.json` also cuts the power of one node at the peak. Each ran on one 8-vCPU AMD EPYC VM, with its
load generator, and had no violation. Times end at the [arrival](../tools/bench/CHECKER.md#measures) of a successful response.

| p99.9 of three runs, ms | No fault | Cabinet loss | Floor |
| --- | --- | --- | --- |
| Blocking reload, from when its segment is due | 153, 110, 134 | 224, 421, 367 | 18 for a thread's 1,500 reloads, after the segment delay |
| Plain reload | 99, 86, 110 | 105, 95, 88 | The [read barrier](#read-barrier) |
| Segment | 156, 103, 126 | 176, 160, 128 | |

The lost node's own blocked reloads fail by the player's timeout, up to 5.8 s after their segment was due.

## Other waits

```sh
unshare -rn tools/measure_waits.py    # --channels 50 --bitrate-scale 0.1
```

Four nodes hold ten minutes of each channel, on one disk of an otherwise idle guest. Each figure is from one run.

| Median / maximum | 5 channels, full bitrate | 50 channels, 1/10 of the bitrate |
| --- | --- | --- |
| Channel creation | 69 / 172 ms | 71 / 172 ms |
| Join | 0.6 / 0.9 ms | 0.6 / 11 ms |
| First segment of a cold channel, with the join | 4.5 / 14 ms | 3.5 / 25 ms |
| The oldest of 300 segments | 4.6 / 11 ms | 1.3 / 13 ms |
| Restart after SIGKILL, until every replica votes | 0.12 s | 0.60 s |
| Repair of a lost node | 77 s | 59 s |

Timeouts take the first 24 s of a repair, and `repair_mib_per_second` limits the rest. The command publishes as fast as segments are
saved, so it can fail with a 503 on a machine that other work saturates.

## Real video

```sh
tools/video/measure_video.py encoding                              # CPU and quality
tools/video/measure_video.py failover --runs 20 --gop-frames 250   # Or 60.
```

The input is a generated 1080p30 clip at 6 Mbit/s with B-frames, and the ladder is the default. Six nodes run
over loopback on a shared 32-vCPU AMD EPYC guest. Other load can starve the encoders, which then move or
pause; the command prints such events.

| Three runs of 40 s | Cores | Times ffmpeg |
| --- | --- | --- |
| One ffmpeg process with the same ladder and preset | 0.99-1.13 | |
| The three `vmesh-media` workers | 1.70-1.82 | 1.60-1.72 |
| The same with all six node processes | 2.01-2.15 | 1.86-2.03 |

This misses the goal of 1.15 times. Each rendition has its own owner, and each owner decodes the input, at
about 0.25 cores.

| Rendition | Luma PSNR, dB | kbit/s | Continuous x264, dB | kbit/s | Worst segment delay, ms |
| --- | --- | --- | --- | --- | --- |
| 720p | 34.99 | 2,976 | 35.16 | 3,020 | 168 |
| 480p | 32.51 | 1,493 | 32.67 | 1,516 | 55 |
| 360p | 30.22 | 746 | 30.37 | 757 | 39 |

For failover, the cabinet of the 720p primary freezes at 20 phases spread over one source GOP. The delay is
that of the worst 720p segment, from its last frame's scheduled time to its last byte at a viewer.

| Source GOP | Median, s | Maximum, s |
| --- | --- | --- |
| 2 s | 0.18 | 0.83 |
| 8.33 s, the default of OBS | 0.62 | 1.27 |

The new primary had eight cores for its replay. Four decoder threads take about 0.25 s longer for the long GOP.

### Switch to a backup publisher

`tools/video/measure_backup_switch.py` sends 1080p30 at 6 Mbit/s to two nodes with ffmpeg's `tee`, and pauses the one on air 20 times.
In each of two runs, on loopback on three cores of a shared AMD EPYC, all 6,000 frames were saved once, and a switch delayed a source segment by at most 0.58 s.

### Loss of an RTMP server

`tools/video/measure_rtmp_stall.py [--gop-frames 250]` publishes 1080p30 at 6 Mbit/s with ffmpeg, kills the server with SIGKILL,
and reconnects 1 s later: to another vmesh node, or to the restarted nginx-rtmp 1.2.2. The table gives the longest interval
between source segments, for one kill each at 1/6, 1/2 and 5/6 of a GOP, on loopback on a shared 32-core AMD EPYC.

| Source GOP | vmesh | nginx-rtmp |
| --- | --- | --- |
| 2 s | 1.9, 2.3, 2.9 s | 3.6, 4.2, 4.9 s |
| 8.33 s | 2.8, 2.1, 2.1 s | 11.0, 13.7, 16.5 s |

Without a fault the interval is 2 s in vmesh, and one GOP in nginx-rtmp. Both lose the frames of the outage.

## Delivery

```sh
./run build && sudo apt-get install nginx
sudo unshare -n -m tools/delivery_benchmark.py https --runs 5 --seconds 2    # Also with --mtu 1500.
sudo unshare -n -m tools/delivery_benchmark.py http playlist full resumed memory --seconds 2
```

The command starts a three-node cluster and publishes three segments of 750 KB. It then loads one node and nginx 1.22
alternately, each pinned to the same core, with the same files, certificate, cipher (AES-128-GCM) and congestion control
(CUBIC, from the loopback routes). 256 connections request without pause, and every body is compared with the published one.
CPU time is that of the whole process. A viewer is one playlist and one segment every 2 s; viewers per core is computed from
CPU time at saturation, after the broadcast has ended. Every segment passes the pacer, whose limit is set above what one core
can send. Requests carry no admission token, which only joins read.

Hardware: an otherwise idle 32-vCPU AMD EPYC guest with AVX2 and without AVX-512, over loopback, without kernel TLS. Each cell is the
median and range of three to nine runs of 2 s.

| `https`, viewers per core | MTU | vmesh | nginx | Ratio | nginx, `tcp_nodelay off` | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| AVX2 | 1,500 | 4,345 (3,842-4,818) | 2,095 (1,622-2,404) | **2.07** | 1,870 (1,385-2,378) | 2.32 |
| AVX2 | 65,536 | 4,468 (4,030-4,856) | 2,284 (1,769-2,363) | 1.96 | 3,112 (1,918-3,387) | **1.44** |

The goal is 2 against the better nginx, in bold. It is met at Ethernet's MTU. **It is missed at loopback's MTU.**
At that MTU, Nagle's algorithm merges nginx's 16 KiB records into packets of 64 KiB. It
also makes responses wait: with 8 connections, that nginx was idle for three quarters of the time.

The roofline of the AVX2 guest is about 6,000 viewers per core: 0.195 CPU s/GB for the cipher, and 0.25 for a copying send with loopback's
receive path. vmesh takes 0.60.

| Figure, AVX2 guest | Unit | vmesh | nginx | Ratio | Goal | Roofline |
| --- | --- | --- | --- | --- | --- | --- |
| `http` | Viewers per core | 18,408 (17,979-18,801) | 16,315 (15,084-17,820) | 1.13 | 0.95 | Both are limited by `sendfile` |
| `playlist` | Cached blocking reloads per CPU second | 104,127 (94,767-111,804) | 60,599 (55,620-61,758) | 1.72 | 1.5 | About 1.9 without any user time |
| `full` | Handshakes with one playlist, per CPU second | 2,195 (2,054-2,344) | 2,098 (2,065-2,132) | 1.05 | | Both use OpenSSL |
| `resumed` | The same, from a ticket | 2,548 (2,493-2,620) | 2,417 (2,412-2,441) | 1.05 | | |

Handshakes use X25519 and an ECDSA P-256 certificate. **On the busy AVX-512 guest, playlists miss the goal:** four series gave 1.35,
1.36, 1.53 and 1.20.

| `memory`: 9,000 HTTPS connections, one run | vmesh | nginx | Goal or floor |
| --- | --- | --- | --- |
| Anonymous memory per connection | 15.5 KiB | 18.4 KiB | 11.6 KiB of OpenSSL's state |
| Share that remains after a random 90% close | 28% | 100% | 10% |
| After all close | 0% | 100% | 0% |

A viewer that stops reading costs the node no more; the kernel then holds about 250 KB for it.

## 2,400 nodes, simulated

```sh
build/vmesh-fleet-sim --cabinets 6
build/vmesh-fleet-sim    # 26 GiB of memory; 100 CPU minutes with mimalloc preloaded
```

These figures are **simulated**: the production state machines run in virtual time, with
[modelled viewers](../tests/sim/README.md#fleet-simulator), 2 frames/s and 1/750 of the bitrate. CPU, bandwidth, TLS and
etcd are not modelled. Each column is one seed, on a build that pushed no chunks ahead and cached unused segments
for 16 s. Ranges are mean to maximum, without a fault unless stated.

| | 240 nodes | 2,400 nodes |
| --- | --- | --- |
| Cabinets, each with a controller | 6 | 60 |
| Channels, viewers | 300, 800,000 | 3,000, 8,000,000 |
| Node: messages sent per second | 1,059-1,682 | 1,842-2,679 |
| Of these: heartbeats and replies; subscriptions and notices | 567; 333 | 720; 816 |
| Node: distinct peers in 4 s | 73-94 | 156-197 |
| Node: heap of the state machines, MiB | 1.3-1.5 | 7.3-7.7 |
| Controller: messages sent per second | 92-163 | 393-1,117 |
| Controller: distinct peers in 4 s | 45-85 | 99-259 |
| Controller: heap, MiB | 1.1 | 10.9 |
| Cabinet loss: transcoders moved | 178 | 197 |
| Most takeovers in one cabinet, and P17's bound | 37, 55 | 5, 7 |
| Longest interval between two segments, s | 2.65 | 2.67 |
| Controller: MiB/s sent in the next 8 s | 0.6-1.2 | 1.1-5.6 |

No other transcoder moved, no join was refused, and each segment had one body. A tenfold fleet costs a node 1.7 times
the messages and 2.1 times the peers. These costs are not constant:

| Cost | Grows with | Limit |
| --- | --- | --- |
| Heartbeats | Cabinets, because fewer leases share a datagram | 60 per second per lease |
| Subscriptions and cached segments: about 5 MiB of the node's heap | The renditions watched in a cabinet | The cabinet's viewers, and `cache_mib` |
| A node's directory: 1.9 MiB, and 2 KiB per channel in use | 440 bytes per channel, and 280 per node. The channels take 0.8 MB on disk | 42 MiB at the [limit](../docs/admin-api.md) of 100,000 channels |
| **Missed: a controller's heap is linear** | 3.7 KiB per channel, with its share of nodes: placement needs every role | About 360 MiB at that limit, by extrapolation |
| A controller's messages and peers | The controllers, which all exchange summaries and reports | 22 per second and controller |

Hashing gives a controller between zero and five cabinets, which explains its maxima.

## 1,000 processes

```sh
sudo unshare -n tools/idle_benchmark.py
build/vmesh-bench run scenarios/thousand_nodes.json --out /tmp/thousand
```

The cluster has 25 cabinets of 40 nodes, 25 controllers and 3 etcd members, on tmpfs. The host is a 32-vCPU AMD EPYC
guest that also ran builds and other clusters.

| One run | Measured | Goal |
| --- | --- | --- |
| Start | 6.6 s | 60 s |
| CPU of an idle node, mean and maximum | 0.07% and 0.08% of a core | 0.5% |
| Resident memory of an idle node; its proportional share | 23.6 MiB; 4.4 MiB | 25 MiB |
| The same under load, with 70 peers and 150 connections | 27.7 MiB; 8.4 MiB | |

**This host carries 100 channels, and misses the goal of 1,250. CPU binds.** A cabinet thus holds 16 transcoders, not 200.
Channels are scaled down to 48 kbit/s and 2 frames/s, with timers for encoders and two viewers each. The cabinet of etcd's
leader loses power silently, and 40 s later the one with the most transcoders is cut off.

| Run | Violations | Longest wait, s | Delay p99, ms: failover, steady | Most takeovers in one cabinet |
| --- | --- | --- | --- | --- |
| 1, at a load average of 31 | **1**: an uninvolved rendition moved for `cpu_overload` (P17) | 3.22 | 673, 234 | 8.0% |
| 2 | 0 | 3.06 | 571, 366 | 8.7% |

The scenario needs about 25 free cores. A channel costs 0.18 cores, so 1,250 would need about 230:

| Cores per channel | Cause |
| --- | --- |
| 0.13 | 1,200 wakeups per second of protocol threads, about half for heartbeats. Each takes 110 µs, probably because 1,000 processes evict each other's caches |
| 0.04 | TLS handshakes. The probes join and fetch at a random node each second, and most of those nodes are not yet connected to the channel's relays |

### Recovery from CPU overload

The same load without faults. Every thread of the cluster is confined to a quarter of the cores for 20 s (`taskset -a -p`), which stops
delivery. The cluster has recovered when segments arrive at the full rate and no lease moves. It needs no operator, because nodes
[back off](../src/protocol/delivery/README.md#congestion). About a third of the CPU of a recovery goes to peer handshakes.

| Nodes, channels | Cores used before, of all | Recovery after the cores return |
| --- | --- | --- |
| 1,000, 100; one run | 25 of 32 | 50 s; 90% of the segment rate after 30 s |
| 480, 20; two runs on a VM | 4 of 8 | 20 and 25 s |
| 480, 25 | 4.4 and 5.6 of 8 | 15 and 30 s |
| 480, 30 | 6.8 and all of 8 | 45 s; in one run leases still moved at its end, after 50 s |

## Trade-offs

Both sides of each were built and measured. The first option is the product's.

| Decision | Figure | Options |
| --- | --- | --- |
| [First standby](../journal/standby-placement.md#policies) | Most takeovers in one cabinet, of about 200 | Least used cabinet 9-10; the better of two 11; random 17-18; the next cabinet 216-229 |
| [Cold channels](../journal/fleet-scale.md#cold-channels-pack-in-each-cabinet-or-in-one-for-the-fleet), simulated | Messages; segments across uplinks, per node and second | Packed in each cabinet 1,169; 72. In one cabinet for the fleet 821; 730 |
| [Segment transfer](../journal/chunk-push.md) | [Segment delay](#segment-delay-on-a-slow-network) p99 on a slow network, relative to the product | Chunks pushed ahead 1; saved segments pushed 1.4. Pulling them adds about a round trip to that |

## Several hosts

```sh
vmesh-bench run scenarios/multi_host_surge.json --out out$I --cluster cluster.json \
  --shard-index $I --shard-count 120 --start-time $T    # On each generator host.
vmesh-bench check out0 out1 ...
```

These runs are of release 0.2.0, whose peers used TCP. Each node has its own VM with 4 AMD EPYC vCPUs; etcd and the controllers share those VMs. Generators have 2 to 4 vCPUs.
The VMs' network is a user-space tunnel on their own cores, with an MTU of 60,000, and VM speeds vary by up to a factor
of 2. Viewers use plain HTTP, popularity is Zipf with exponent 1, and every body is verified. Each column or row is one
run. P1 is audited from the nodes' logs, to within 50 ms of clock skew ([scenarios.md](../docs/scenarios.md#several-hosts)), except
in the overload of 36 nodes.

### Faults

`multi_host_faults`: 12 nodes in 6 cabinets, 16 channels of 2 Mbit/s, 1,000 viewers, 300 s, a round trip of 2 ms. Power loss drops unsynced
writes. The faults' targets are chosen before the run, not by role. There are **no violations** in 196,120 segment responses.
P1 and P2 hold for all 9,284 segments; the clocks were stepped before the run, and drifted by at most 12 ms.

| Fault | Longest wait for a segment, s | Worst delay, s |
| --- | --- | --- |
| A cabinet loses power silently for 11 s | 2.67 | 0.70 |
| A cabinet is partitioned for 10 s | 2.60 | 0.63 |
| The same, one way | 2.33 | 0.36 |
| A cabinet is paused for 8 s | 2.65 | 0.69 |
| All cabinets lose power for 6 s, twice | At most 2.05 from the restart | 7.09 |
| A node loses power, and a new VM with an empty disk replaces it after 51 s | 2.30 | 0.34 |

**Missed: between the faults, the segment delay is 33 ms at the median and 75 ms at p99, against 58 ms** (four round trips + 50 ms).
The viewer's node has the segment after 24 and 55 ms. In 35 of the slowest 42 of 4,264 samples, the longest stage is the viewer's own
requests and download, through the tunnel of a 2-vCPU generator.

### 900,000 viewers

Cabinets of 12 nodes, and 120 generators; 12 channels at the default encoder cost. **Bitrates are 1/250 of production**,
because the tunnel binds near 1 Gbit/s per generator with small responses. A limit of 20,000 descriptors leaves 11,808
viewers per node. Each viewer has its own connection; a third use blocking reloads, and the rest poll. In the faults of
this and the next section, a packet filter cuts the cabinet off and its processes are killed.

| | `multi_host_surge` | `multi_host_cold_surge` |
| --- | --- | --- |
| Nodes | 120 | 108: one cabinet had a faulty VM, and was left out |
| Viewers of the channel, over 30 s | 20,000 to 900,000 | Only probes, to 900,000 |
| All viewers; requests/s at the plateau | 943,000; 943,000 | 921,000; 922,000 |
| Segment responses | 29.3 million | 17.6 million |
| Violations, refusals, rebuffering | 0, 0, 0.0000% | **2**, 0, 0.0000% |
| Startup p99 | 313 ms | 503 ms |
| Segment delay p50, p99 | 46, 293 ms | 46, 255 ms |
| Busiest node over the mean, in viewer bytes | 1.03 | 1.04 |
| Node process at the plateau, mean | 0.44 cores, 10 MiB | 0.45 cores, 10 MiB |
| 720p primary, before and at the plateau: encoder | 0.48, 0.48 cores | 0.48, 0.48 cores |
| Its protocol thread | 0.15, 0.15 cores | 0.16, 0.23 cores |
| Its peer traffic | 2.2, 2.8 Mbit/s | 0.9, 3.4 Mbit/s |
| Copies of a segment that enter a cabinet at the plateau: mean, worst cabinet | 0.80, 0.96 | |
| Loss of the primary's cabinet at the peak: longest wait, worst delay | 2.34 s, 0.40 s | |

A cabinet with a replica needs no copy, so the ideal mean is 0.70. The primary's node also serves its share of viewers.

**Missed: one lease moved at the peak of the cold surge (P16, reported once for each viewer group).** It belonged to another channel. The
hypervisor withheld 1.3 to 1.8 of its VM's 4 cores, TCP retransmissions tripled, and the primary released the lease for `degraded_link`.
The standby had it 18 ms later. No segment of the run was delayed by more than 0.68 s.

**P1 and P2 hold for all 2,544 and 2,064 segments of the two runs**, by the logs of all nodes. The audit needs synchronized
clocks, so each VM's clock is stepped to that of one generator. The offsets are at most 1.1 ms after the step. After
`multi_host_surge` they were -3.6 to 7.2 ms, measured to within 1.7 ms.

### After a surge

Subscriptions follow demand: a node unsubscribes from a rendition 10 s after its last request, and new joins of a cooled channel are
packed onto its relays again. Playing viewers are not moved.

| 90% of the viewers leave in 10 s | Subscriptions: before, at the peak, after | Memory per node, MiB |
| --- | --- | --- |
| `surge_recession`: 120 nodes on one 8-vCPU VM; 150 viewers stay, in sessions of 20 s | 115, 466, 131 after 20 s and 94 after 40 s | 4.7, 6.2, 6.1 |
| `multi_host_surge`: about 1,200 viewers per node stay, so each node needs every rendition | Unchanged at 5,032 | 6.9, 10.9, 8.6 |
| `multi_host_cold_surge`: all of the channel's viewers leave | 3,559, 3,937, 3,561 | 6.1, 9.9, 7.3 |

### Full bitrate

`multi_host_full_bitrate`: 60 nodes in 6 cabinets, 75 channels of 6 Mbit/s, and so five transcoders per node at the default
cost. All links, the viewers' too, have a round trip of 21 ms when idle, and 0.1% loss. `uplink_mbps` is 2,000, and is not enforced.
One channel goes from 250 to 11,250 viewers in 30 s, and its 720p primary's cabinet is lost at the peak.
P1 and P2 hold for all 13,496 segments; the clocks were stepped before the run, and the surviving VMs' drifted by at most 5 ms.

| Figure | Value |
| --- | --- |
| Viewers; their traffic | 12,230; 31 Gbit/s |
| Violations, refusals, rebuffering | 0, 0, 0.0001% |
| Startup p99 | 534 ms |
| Segment delay p50, p99, outside the fault | 178, 413 ms |
| Of that, until the viewer's node has the segment | 132, 237 ms |
| Cabinet loss: longest wait; delay p50, p99 | 3.36 s; 343, 1,178 ms |
| Takeovers per surviving cabinet | 9, 9, 9, 10, 9 |
| Lease moves before the loss | 0 |
| Moves after it, by cause | Renditions: 46 `lease_expired`, 3 `cpu_overload`, 0 `degraded_link`. Ingest: 12 `publish` |
| Encoder cores per node at the peak, before the loss: least, mean, most | 0.64, 1.10, 1.52 |
| Peer traffic per node in the same 10 s: mean, most | 130, 235 Mbit/s |

**Missed: the goal of four round trips + 50 ms is 134 ms here, at the median too.** With every link slow, the path has
[6.5 round trips](#segment-delay-on-a-slow-network), which with the encoding are 153 ms. In 107 of the slowest 119 of 11,961 samples, the longest stage is
the viewer's own link; 64 of the 119 are from the first 6 s, when connections are in slow start. The p99 is 264 ms in the 10 s before the surge, and 377 ms at its peak.

The longest wait is that of a probe whose own node was lost. Its first hedged request had no answer for 0.7 s, and the second went to a node that had to fetch the segment.
Each `cpu_overload` move left a node that had taken over two renditions 1 s earlier, and whose VM was under 10% idle.

### Segment delay on a slow network

`multi_host_segment_delay`: 12 nodes in 4 cabinets, 15 channels of 6 Mbit/s, and so five transcoders per node; 120 viewers; no fault.
Every link has a round trip of 22 ms and 0.1% loss: also those inside a cabinet, the broadcasters' and the viewers'. TCP uses BBR.
Each run has 1,800 samples and no violation. The VMs' clocks were stepped to one reference before the first run.

| Median / p99, ms | Run 1 | Run 2 | Run 3 | Round trips, if no two roles share a node |
| --- | --- | --- | --- | --- |
| Until the last chunk is appended | 59 / 84 | 61 / 86 | 58 / 90 | 2.5, of which 0.5 on the broadcaster's link; and 16 ms of encoding |
| Commit | 15 / 27 | 15 / 31 | 13 / 35 | 0.5 |
| Relay tree | 35 / 60 | 36 / 66 | 31 / 64 | 2 |
| **Until the viewer's node has the segment** | **108 / 143** | **111 / 153** | **108 / 143** | 5 |
| The viewer's own link | 43 / 186 | 46 / 193 | 53 / 198 | 1.5, and the transfer |
| **Segment delay** | **154 / 282** | **160 / 299** | **159 / 294** | 6.5 |

**Missed:** the goal of four round trips + 50 ms is 138 ms here. It leaves no room for slow links outside the mesh: 6.5 round trips and the
encoding are 159 ms. The mesh cannot shorten the viewer's own link, which carries a playlist, a request and then the whole segment. About half
of the slowest 1% are first segments, which meet slow start on that link; after a rendition's second segment the p99 is 211 to 225 ms.

### Past capacity

`multi_host_overload`, and the same scaled to two smaller clusters: the links and five transcoders per node as above, each
node capped at 500 Mbit/s each way, and 810 viewers per node. Nodes withdraw all but 750 kbit/s, and refuse joins. The
uplink is the limit: clients get about 335 Mbit/s of it, and peers 110. The probes still fetch every rendition of every channel.

| Nodes | Viewers playing at the plateau | Per node | Of linear | Rebuffering | Startup p99 | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 18 | 7,669 | 426 | 100% | 0.43% | 1.7 s | 0 |
| 36 | 15,114 | 420 | 99% | 0.21% | 2.0 s | 2 |
| 60 | 24,765 | 413 | 97% | 0.33% | 2.2 s | 0 |

**Missed: two of 288,000 refused joins took 2.7 s (P10), because of the viewers' links.** Each spent 2.06 s in its TCP handshake, while no
listen queue overflowed, and then had its answer after the usual 0.63 s. One join in 500 loses a packet of its handshake and takes 1 s longer;
two losses exceed P10's 2 s. The runs with 18 and 60 nodes used an older build, whose placement did not balance slots.

`large_cabinet_overload` has a cabinet of 40 nodes, on one machine, with 100 Mbit/s per node and a ladder of 3 Mbit/s. Release 0.2.0 had no
violation, 3.5% rebuffering and a startup p99 of 1.6 s. On 8 vCPUs it collapses with both releases, with 39 to 61% rebuffering; this release is unmeasured on a larger machine.

## Rolling restart

A rolling restart of 12 nodes under load (`build/vmesh-bench run scenarios/rolling_restart.json`, one run each on a shared
32-core machine) violates no promise, and no lease expires:

| Network | Maximum segment delay without a restart | With one |
| --- | --- | --- |
| Loopback | 32 ms | 45 ms |
| Emulated 40 ms round trip, 0.5% loss | 216 ms | 396 ms |

## The dashboard's cost

The command polls once a second, however many pages are open, and asks no node. Only an open channel's details query its three replicas.

| Request | To | When |
| --- | --- | --- |
| `GET /v1/cluster` | One controller | Every second |
| `GET /v1/primaries` | Every live controller | Every second |
| `GET /v1/channels` | One controller | After a change in etcd, at most every 3 s |

Against mock controllers with 60 cabinets of 40 nodes and 3,000 channels, on an AMD EPYC, a refresh is 1.8 MB on loopback. The command uses 0.17 cores,
and the page 7% of Chromium's main thread.

Nodes report once a second, so the page trails the cluster by up to about 3 s. Two epoch changes of one rendition between polls appear as one.
With etcd down, the list of channels is not updated, and viewer counts are too low. With every controller down, the page dims and says so.

## Players through a silent cabinet

When the viewer's cabinet goes silent:

| Player | First request at the backup | Stall |
| --- | --- | --- |
| The player page | After 3.0 to 4.5 s | None; over 3 s of buffer remain |
| Stock hls.js 1.7.5 | After 4.8 s in one run. It waits for the controllers' `node_timeout`, and up to 5 s more | None in that run, with 0.2 s of buffer left; up to about 5 s |
| Stock hls.js without steering | Not within 45 s | From 7 s on |
| ffmpeg | Never: it uses neither backups nor steering | It hangs or exits |

ffmpeg also logs a harmless `Cannot reuse HTTP connection` when it opens the backup's playlists; `-http_persistent 0` avoids that.

These are single runs on loopback in headless Chromium. `./run test cluster release -- -k playback` checks the first row, and the loss
of a primary's cabinet.

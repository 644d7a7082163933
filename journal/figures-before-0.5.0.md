# Figures that were not measured again on 0.5.0

These left the manual, which has only its own release's. They are of releases 0.2.0 to 0.4.0, on AMD EPYC VMs. A range spans three runs or more.

## Failover delay

These delays are those of release 0.3.0, which listed a segment or part without a [commit record](../src/protocol/log/README.md#writing).
That record adds one round trip and one sync.

| 16 cores of one host, BBR; p99 in ms | Failover | Goal | Release 0.2.0 | Segment delay | Goal | Release 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| No loss | 752-785 | 850 | 951-1,034 | 117-126 | 150 | 258-307 |
| **1%** | 763-778 | 1,000 | 1,919-2,735 | 126-127 | 200 | 409-595 |
| 1% in bursts of 10 ms | 779-803 | 1,000 | | 134-148 | 200 | |
| 3% | 776-809 | 1,250 | | 123-126 | 300 | |
| Loopback, 32 cores (`failover`; `segment_delay`) | 691-714 | 720 | 739-745 | 42-48 | 50 | 32; 42 |

The maximum is 841 ms. No promise is violated, and no lease moves without a fault, or, in an earlier build, in twenty outages of 500 ms. In `segment_delay`, a broadcast's last segment takes up to 136 ms, against 0.2.0's maximum of 55.
The releases ran alternately under the same `vmesh-bench`, and the hypervisor withheld at most 22 CPU seconds in a run. Under CUBIC with loss, 0.2.0 never recovers.
These figures need spare CPU: on crowded 8-core VMs under CUBIC, an earlier build's failover p99 reached 1,177 ms, and [five of twelve runs](release-checks.md) violated P17.

| Twelve VMs, CUBIC, ten channels, earlier builds (`multi_host_reference_network`) | Failover | Segment delay | Violations |
| --- | --- | --- | --- |
| 6 vCPUs, 1%, one run | 897 | **213** | 0 |
| Before frame batches: no loss; 1%; 3% | 832; 833-841; 797-812 | **173**; 174-**208**; 164-183 | 0 |
| The same on 4 vCPUs, shared with the VMs' network tunnel | 867-**1,035** | 170-**194** | **3-13** of P17 |

Bold figures miss their goal. Up to 125 ms of that segment delay is the viewer's download through the tunnel.

## Real video

`tools/video/measure_video.py`, with 1080p30 at 6 Mbit/s and the default ladder, on loopback:

| Figure | vmesh | Peer |
| --- | --- | --- |
| Cores of all processes (`encoding`) | 1.46-2.09 | One ffmpeg process: 1.39-1.76; with one thread, 1.01-1.29 |
| Relative to ffmpeg, **over the goal of 1** | 1.05-1.19; without the control plane, 0.89-0.97 | Release 0.2.0: 1.42-1.54 |
| Luma PSNR of 720p, 480p, 360p, dB | 34.77, 32.31, 30.12 | ffmpeg: 34.95, 32.45, 30.27 |
| Worst of 10 failovers (`failover`), with a GOP of 2 s | 0.78 s | A decoder per rendition: 0.65 s, and 1.27 s with a GOP of 8.33 s |
| Bytes written per byte retained (`measure_storage.py`, synthetic), by nodes; by the device | 1.18; 1.38-1.45 | Release 0.2.0: 2.70; 2.96-3.01 |
| Worst of 20 switches to a backup publisher (`measure_backup_switch.py`) | 0.58 s, no frame lost | |
| Longest wait for a segment when an RTMP server is killed (`measure_rtmp_stall.py`) | 1.9-2.9 s | nginx-rtmp: 3.6-16.5 s |

In `measure_node_capacity.py`, a four-core node with one ladder and the traffic of 5,000 HTTPS viewers absorbs a takeover, with a delay of 0.85 to 1.30 s.
**With two ladders and 3,333 viewers it did so in one run of three**; the goal is 1.25 ladders on average.

## Delivery

`sudo unshare -n -m tools/delivery_benchmark.py https --mtu 1500` loads one node and nginx 1.22 alternately, on one AVX2 core, with 750 KB segments.

| Per core | vmesh | nginx |
| --- | --- | --- |
| HTTPS viewers, MTU 1,500, on two VMs; **the second is under the goal of 2 x** | 4,345; 4,189 | 2,095; 2,374 |
| The first at an MTU of 65,536, **under the goal of 2 x** | 4,468 | 3,112 |
| HTTP viewers (`http`) | 18,408 | 16,315 |
| Blocking reloads a second (`playlist`) | 104,127 | 60,599 |
| Full handshakes a second (`full`) | 2,195 | 2,098 |

A [signed channel](../docs/signed-playback.md) has 92 to 105% of a public one's HTTPS viewers per core, and ES256 adds 0.12 ms of CPU to a join (`sudo unshare -n tools/signed_benchmark.py https join`).

With live viewers, `vmesh-bench measure low-latency` gives 3,241 HTTPS viewers per core with parts, 4,227 with whole segments, and 1,158 for MediaMTX 1.17.1 with parts.
In `low_latency_failover`, a part arrives 0.10 s after its last frame, and at worst 0.95 s after it in 20 cabinet losses; no viewer 2 s behind live stalls.
On seven cores, `low_latency_surge` passes with 22,000 added viewers, at 1/50 of the bitrate; with 32,000 it refuses 12%.

## Past capacity

`build/vmesh-bench run scenarios/NAME.json --out /tmp/run --set surges.0.add=OFFERED`, with four nodes on nine or ten cores of a shared VM. Viewers arrive in 20 s, and *playing* is the mean of the surge's last 10 s.
The quota's runs alternated with 0.2.0's, and ended at 48 s. The uplink's are single runs of an earlier build, and of 0.2.0 on another VM. [The journal](overload-controller.md) has the roofline.

| Scenario | Offered | Playing | Rebuffering | Joins over 2 s | 0.2.0: playing | Rebuffering | Joins over 2 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uplink_below_setting`: 60 Mbit/s | 300 | 269 | 0.03% | 0 | 242 | 21% | |
| | 600 | 293 | 0.01% | 0 | 269 | 48% | |
| | 900 | 300 | 0 | 0 | 171 | 61% | |
| | 1,500 | 298 | 0.02% | 0 | 102 | 71% | |
| `cpu_quota_surge`: 0.4 cores, HTTPS | 9,000 | 7,731-8,067 | 0 | 0 | 9,016-9,020 | 0.2-0.4% | 51-565 |
| | 18,000 | 6,847-6,885 | 0 | 0-315 | 10,028-10,307 | 5.0-6.6% | 39,379-44,556 |
| | 27,000 | 6,984-7,339 | 0 | 0 | 8,366-8,914 | 3.0-4.5% | 141,995-143,408 |
| | 45,000 | 4,652-4,719 | 0 | 75,684-87,306 | 7,176-7,553 | 5.4-8.6% | 308,976-352,716 |

An HTTPS join takes 0.43 to 0.7 ms of CPU, whether it is admitted or refused. Joins get up to 80% of the viewer threads, or a quarter once segments are 2 s late.
A node thus answers about 850 joins a second per core on a fast host, and half as many on a slow one. Further joins are now [closed before their handshake](../docs/playback.md#overload).
[The overload manager's figures](overload-manager.md) are single runs on a busy machine, and do not replace this table.

These misses are [bugs](../docs/known-issues.md) against the guarantees, not limits of them:

- Under the quota, the audience at five times the load is 60% of that at one time. It is 13 to 36% below 0.2.0's, since refused viewers wait for `Retry-After`.
- `cpu_quota_cabinet_loss` rebuffers 0.5 to 1.3%, and misses P10, and in one run of three P9 and the 4 s in which a listed segment must be served.
- While a node first measures its uplink, a lease can move, and the live edge [can pause for 6 s](promise-check.md#third-check-at-cccc054-and-45297c7), mostly if viewers have a long round trip.
- `cpu_overload` has a segment delay p99 of 505 to 755 ms with a 10 ms round trip and no loss, against its limit of 500.
- `surge` and `large_cabinet_overload` pass on 32 cores. On 8 or 9 saturated ones, earlier builds rebuffered up to 56% and 1.9%.

## Glass to glass

`tools/video/measure_playback.py --mediamtx PATH page hls.js shaka video.js mediamtx:hls.js mediamtx:shaka` plays a transcoded 144p rendition with a burnt-in clock, in Chromium, on seven shared cores.

| Median, s | Page | hls.js | Shaka | video.js |
| --- | --- | --- | --- | --- |
| Goal | 1.5 | 2 | 2 | |
| Loopback, three runs | 1.37-1.39 | 1.68-**2.02** | 1.24-1.31 | 2.04-2.14 |
| MediaMTX beside it, not transcoded or replicated | | 1.01-1.04 | 0.46-0.58 | |
| `--network reference` | 1.41 | 1.79 | 1.73 | 1.91 |
| `--b-frames 2`: loopback; reference | 1.48; **1.60** | **2.07; 2.15** | 1.50; 1.58 | 2.02; 2.91 |
| `--browser firefox`, beside other tests | 1.34 | **3.15** | **3.38** | 1.16 |
| Stalls in 80 silent losses of the primary's cabinet (`--losses 20` on each network, with and without B-frames) | 1, of 0.1 s | 0 | 0 | 1, of 0.1 s |

At 2 s behind live, the page has no stall in 20 losses on either network. [The journal](low-latency-playback.md) plots stalls against hold-back.
On the reference network, the worst of six backup switches adds 0.35 s, or 1.65 s with independent encoders.

## Scale

The following runs are of release 0.2.0, and [the journal](measurements-0.2.0.md) has their methods and misses.

| Scenario | Result |
| --- | --- |
| `multi_host_surge`: 120 VMs, 1/250 of the bitrate | 20,000 to 900,000 viewers in 30 s, with no refusal or rebuffering |
| `whole_node` | Four cores serve 5,000 HTTPS viewers at 3 Mbit/s beside five transcoders |
| `multi_host_overload`: 18 to 60 VMs past their uplinks | Viewers grow at 97% of linear; under 0.5% rebuffering |
| `thousand_nodes`: 1,000 processes on 32 cores | **100 channels, against a goal of 1,250** |
| `vmesh-fleet-sim`: 2,400 nodes, simulated | A cabinet loss moves 197 transcoders, at most 5 to one cabinet |
| `vmesh-bench measure waits` | A creation takes 70 ms, a join 0.6 ms, a restart 0.1 to 0.6 s, and a repair 59 to 77 s |

# Checks of the integrated 0.3.0 code

The cost, overload, storage and playback changes were each tested alone. Together, at 04ce01b, they are slower than the code of [the earlier table](reference-network.md).

## The reference network

`reference_network` under CUBIC, one run on each of twelve 8-core VMs; p99 in ms. No lease moved without a fault.

| Loss | Failover | Segment delay | Violations (P17, and P15 in one run) |
| --- | --- | --- | --- |
| 0 | 881; 1,144; 1,058 | 236; 222; 180 | 0; 5; 1 |
| 1% | 1,091; 945; 947 | 200; 208; 351 | 3; 0; 0 |
| 1% in bursts | 964; 833; 955 | 200; 181; 192 | 0 |
| 3% | 829; 1,177; 1,024 | 165; 376; 186 | 0; 2; 1 |

Twelve separate 6-vCPU VMs at 1%, losing cabinets in rotation, gave 897 (maximum 1,183) and 213, with no violation. The nodes did not log at `debug`, so the audits of their logs were left out.
On loopback and 32 cores, alternately with 0.2.0, `segment_delay` at 65be14e gave 51, 57 and 42 ms against 31, 33 and 36. `surge` had no refusal or rebuffering in either, but all six runs were invalid by generator lateness.

The tail is in the stages `encode` (p99 121 to 323 ms) and `replay`. I suspected frame batches. [A comparison](channel-cost.md#batches-only-for-encoders-that-have-time) showed that they add to the segment delay, but not to the failover delay.
That follows the CPU time that the hypervisor withholds, which was 85 to 823 s in an hour on these VMs.

## Other results

| Check | Result |
| --- | --- |
| 100,800 simulator seeds in five modes, without `--cpu-quota` | No safety violation. **`--second-failure` seeds 1292 and 7146 do not resume within 120 s (P23)**; [fixed since](tail-merge.md#the-timeout-restarted-with-the-controller) |
| `cpu_overload`, on one machine with that scenario's links | **Fails twice:** segment delay p99 613 and 814 ms, limit 500 |
| `small_disks` | Passes 6 of 6 |
| `check_cluster.py`, on loopback, at 738633e | Passes for all three faults on all three roles; the longest delay is 0.56 s |
| `failover`, on loopback and 8 cores | 816, 840 and 949 ms |
| Cluster tests | **`test_unwatched_channels_lose_their_top_rendition_and_regain_it` timed out under ThreadSanitizer**, and passed in the other builds; [fixed](cpu-overload.md#a-priority-inversion-between-nodes) |
| `multi_host_fleet` on the reference network, cut to 240 nodes on 6 VMs, 60 channels and a surge of 9,000 | Passes: failover p99 729 ms, segment delay p99 148 ms, 3.1 cores per VM. With 300 channels, earlier code had collapsed at the VMs' limit of 140,000 packets/s |
| Debian package, from 0.2.0 to 4740895, under systemd in a container on each of three VMs | All 84 stored objects keep their digests at each node. Keys work, a rotated key stays refused, and the new SRT URL works |

The soak, and the separate VMs at other losses and under BBR have no result: the VMs' budget ran out before their output was copied. Copy each result when its run ends.

## At dc5f1c4

One 32-core host ran three scenarios at a time, on 10 or 11 cores each, with encoders that burn CPU, under BBR. Failover p99 / segment delay p99, in ms. No run had a violation, or a move without a fault.

| Scenario | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| `reference_network` | 928 / **366** | 786 / 131 | 881 / 135 |
| Without loss | 837 / **385** | 801 / 121 | 799 / 142 |
| `failover`, on loopback | **1,034** / 163 | **819** / 138 | **856** / 151 |
| CPU seconds withheld from these three | 656 | 15 | 437 |
| 3% loss | 823 / **341** | 823 / 122 | 819 / 142 |
| 1% in bursts | 815 / **290** | 779 / 163 | 765 / 152 |
| `reference_network_outages` | 781 / **395** | 775 / 123 | 832 / 160 |
| CPU seconds withheld from these three | 55 | 2 | 7 |

Round 1's slow segments waited in `encode` (p99 200 to 302 ms, later 66 to 98). Withheld time alone does not explain that, and the cause is not established. The first round of db486d0 had no such tail.
`failover` is also slower than at db486d0 (841, 769, 730), but those runs did not alternate with these. Alone on a host, and alternately with 0.2.0, [it has not regressed](reference-network.md).

## At 45297c7

On one 32-core guest, one run each.

| Check | Result |
| --- | --- |
| `soak`, on loopback and ten cores | Passes: segment delay p99 43 ms, no move, memory +8.2% against a limit of 10%. At cccc054 it had failed with [six rebalancing moves](drain.md#rebalancing) |
| `surge`, `whole_node`, `large_cabinet_overload`, `thousand_nodes` | Pass. The last has a failover p99 of 440 ms, with 100 channels and no delay between cabinets |
| `check_cluster.py`, on loopback | Passes for all three faults on all three roles; the longest delay is 0.61 s |
| Simulator seeds 500001 to 600000: half by default, a fifth `--low-latency`, and a tenth each `--second-failure`, `--degraded-link` and `--maintenance` | No safety violation. **Two fail, and are open.** In 561081, two controllers repaired onto one small disk 243 ms apart, and one replica moved again. In `--maintenance` 539608, a segment took 349 ms, against a limit of 307 |
| Six uplink scenarios, `surge_flap` and `small_disks`, on four cores each | Pass. `overload_cabinet_loss` first had one P15, for a reload that the checker [dated by its start](test-review.md#from-dc5f1c4-to-9cb6fc4) |

The soak's defect went unseen because nobody had run it, so most other single-machine scenarios ran too, shortly before this commit. All passed, except these:

- `cpu_quota_surge` and `cpu_quota_cabinet_loss`, as [documented](../docs/performance.md#past-capacity).
- `cluster_power_loss` violated P9 (5.1 s) and P15 on three cores, which it saturates. It passed on ten.
- `cpu_overload` had 755 and 573 ms, with its 10 ms round trip. Its nodes are at their quota before the fault: 41% of their time is outside the encoders, in a flat profile.

`cabinet_power_loss`, `link_flap`, `surge_recession`, `full_bitrate_failover`, `failover_worst_phase` and `reference_network_outages` did not run.

HTTPS at an MTU of 1,500, alternately on this guest, which has AVX-512 and other load: 2.18, 2.69 and 2.27 times nginx, against 3.06, 3.16 and 2.32 for 0.2.0. Single runs varied by 40%, but each pair favours 0.2.0.

`reference_network` passes three simultaneous runs on ten cores each, under BBR: failover p99 843, 877 and 843 ms, at most 1,022; segment delay p99 141, 153 and 152 ms; no violation, and no move without a fault.
That is slower than [cccc054 on 16 cores of another host](reference-network.md), and within the range of dc5f1c4 on ten. The two commits were not alternated.

# Measuring failover on the reference network

## Method

Each commit of the transport and lease work was measured as it landed, on rented VMs, because the development machine was busy with compilers.

| Set-up | Load |
| --- | --- |
| One 8-vCPU VM per run, with the [link emulator](link-emulator.md) | `reference_network`, timer encoders; CUBIC unless noted |
| Twelve VMs and three generators, MTU 1,500, with the provider's delay and loss between cabinets | `multi_host_reference_network`, real encoders. Two clusters with 4 vCPUs per node, and later one with 6 |

On separate VMs, each host followed a fixed timetable: SIGSTOP, a packet filter, SIGKILL, erased shared memory, and a restart 3 s later. Unsynced writes therefore survive. The provider has no bursts of loss.
From 6c4f46b at 3% on, CUBIC clusters also had Debian's socket buffer limit of 212,992 bytes. Old and new builds ran at the same time on different VMs, not alternately on one, except where noted.
The hypervisor withheld 0 to 390 CPU seconds per run. The VMs cost 429 core-hours, three simulator sweeps included.

## One machine

Failover p99 / segment delay p99, in ms.

| Commit | Change | 0 | 1% | 1% in bursts | 3% |
| --- | --- | --- | --- | --- | --- |
| `baseline`, BBR | | 1,041 / 409; 1,059 / 437 | 4,173 / 477; 2,486 / 504; 2,708 / 537 | | |
| 7225405, BBR | Release 0.2.0 | 1,019 / 357 | 2,104 / 592; 3,641 / 420; 3,068 / 518 | 1,145 / 416; 1,092 / 410 | 4,697 / 544; 4,505 / 718 |
| 7225405 | | 1,292 / 227 | Never recovers | | |
| ef31b89, BBR | Move policy and serial path, still on TCP | 921 / 242 | 1,661 / 266 | | |
| 0eabdee | The datagram transport | 770 / 139 | 811 / 165 | 787 / 155 | 786 / 169 |
| 6c4f46b | Rate control | 829 / 129 | 760 / 161; 799 / 147; 742 / 125 | 758 / 160; 821 / 142; 811 / 147 | 780 / 148; 799 / 170; 777 / 120 |
| The same without parity | | | 902 / 200; 841 / 166; 791 / 175 | 722 / 138; 787 / 148; 780 / 141 | 847 / 222; 938 / 211; 831 / 226 |
| 4b3f010 | No link move for a takeover's backlog | 760 / 157 | 745 / 124 | 776 / 142 | 769 / 166 |
| d446e37 | Fewer acknowledgement copies | 742 / 148 | 767 / 153 | 740 / 140 | 751 / 126 |
| 9442673 | Pacer catch-up | 730 / 124 | 759 / 139 | 850 / 152 | 824 / 149 |
| 326a41b | Retries back off | 824 / 129; 774 / 120; 747 / 141 | 780 / 136; 787 / 144; 814 / 172 | 775 / 145; 805 / 147; 759 / 143 | 764 / 142; 782 / 128; 767 / 122 |

All `baseline` runs, and those of 7225405 with 1,019 and 4,697, were invalid by the emulator's first lateness limit of 5 ms. The serial path alone lowered the median segment delay from 140 to 92 ms.
The transport removed the tail. After it, no change is outside the noise. [Serial path](serial-path.md) has the ablation of its four parts.

## Separate VMs

Failover p99 / maximum; segment delay p99; violations. All violations after 7225405 are of P17, except in the marked run.

| Commit | Loss | 4 vCPUs, BBR | 4 vCPUs, CUBIC | 6 vCPUs, CUBIC |
| --- | --- | --- | --- | --- |
| 7225405 | 0 | 1,063 / 1,191; 308; 3 | 1,497 / 1,775; 334; 18 | |
| 7225405 | 1% | 4,266 / 5,064; 537; 115 | Never recovers; 488 violations | |
| ef31b89 | 0 | 1,041 / 1,520; 301; 13 | 1,198 / 1,633; 184; 12 | |
| 0eabdee | 1% | 951 / 1,082; 189; 1 | 1,018 / 1,238; 187; 1 | |
| 6c4f46b | 1% | 881 / 1,283; 205; 0 | 1,006 / 1,236; 180; 0 | |
| 6c4f46b | 3% | 896 / 1,347; 192; 0 | 1,036 / 1,158; 188; 3 | |
| 0aa2d6a | 0 | 883 / 1,033; 157; 6 | 1,018 / 1,132; 173; 0 | |
| 4b3f010 | 1% | 8,481 / 16,574; 444; 54 (a starved VM) | 1,016 / 1,171; 178; 12 | 850 / 949; 198; 0 |
| 4b3f010 | 3% | 1,068 / 1,175; 171; 13 | 943 / 1,212; 224; 11 | With BBR: 812 / 874; 164; 0 |
| d446e37 | 1% | 914 / 1,138; 193; 7 | 951 / 996; 182; 1 | 836 / 913; 180; 0 |
| 9442673 | 0 | 867 / 1,085; 194; 3 | 1,035 / 1,152; 182; 13 | 832 / 926; 173; 0 |
| 326a41b | 1% | 961 / 1,398; 188; 6 | 1,002 / 1,230; 182; 8 | 833 / 918; 208; 0 |
| 326a41b | 3% | 932 / 1,190; 171; 4 | 970 / 1,152; 170; 4 | 797 / 988; 183; 0 |
| 0158ef0 | 1% | | | 841 / 984; 174; 0 |

Timer encoders hid a defect that only these runs showed. At 0eabdee, nearly every sample over 1 s was a second move for `degraded_link`, 21 to 23 per run, on healthy links. A successor inherits
600 ms of lag, real encoders keep it from shrinking, and the wait for input passed for link delay. I predicted a p99 of 0.93 s without those moves. That was too optimistic for 4 vCPUs: once they were
fixed, about half returned as moves for `cpu_overload`, and the p99 stayed at 0.9 to 1.07 s. With 6 vCPUs and the same `cores = 4`, there is no second move.

In the marked run the hypervisor withheld 456 s, 38%, from one VM. Channels with a replica there and another in the lost cabinet stalled for up to 18 s.

Loss now makes no difference between 0 and 3%, so the goals without loss are the ones that are missed. The slowest segments wait for the viewer's own TCP download through the tunnel.

## A regression at a CPU quota

The reference runs have spare CPU, and missed this. `small_disks` gives nodes about the CPU that they need. It ran alternately with 7225405 on the same VMs.

| Commit | Runs with a violation of P9, P13 or P14 | 7225405 |
| --- | --- | --- |
| 4b3f010 | 6 of 9, with up to 81 moves without a fault | 0 of 8 |
| d446e37 | 3 of 9 | 0 of 9 |
| 9442673 | 3 of 8 | 0 of 8 |
| 326a41b | 3 of 8, with up to 14 such moves; two never recovered | 1 of 8, a single P14 |

Disk shares and large packets were my first suspects, but it also failed before either existed, and at an MTU of 1,500. Without a quota, nodes of 4b3f010 used 4 to 12% more CPU outside the encoders, and made 6 to 13% more system calls.
The later commits removed most moves, but not the stalls. The cause is not established.

I first reported `large_cabinet_overload` as a regression too, before running the old release on the same VMs, where it also collapses. The difference in moves was real, about 200 against 12 to 42, and fell to 49 at 326a41b.
That run had 1,868 reports of P10, against 3 to 128.

## Alternating with 0.2.0, at cccc054

[Three scenarios on one host](release-checks.md#at-dc5f1c4) had left two questions: whether `failover` had regressed, and why each first round was slow. Here cccc054 alternated with 7225405 on otherwise idle 32-core hosts, under BBR, with encoders that burn CPU.
The `vmesh-bench` of cccc054 drove both, from a directory with the old `vmesh`, because 0.2.0's emulates delay inside the nodes. Every run was valid. Times are in ms, and *withheld* is the whole host's steal time in CPU seconds.

`failover` ran alone. Failover p99 / maximum; segment delay p99; withheld:

| Commit | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| 7225405 | 745 / 794; 79; 21 | 745 / 755; 75; 1 | 739 / 808; 75; 2 |
| cccc054 | 714 / 740; 67; 1 | 691 / 712; 63; 15 | 709 / 750; 66; 3 |

**There is no regression**, and neither had a violation or a move without a fault. The scenario averages seven cores as the hypervisor counts them, so the earlier 819 to 1,034 probably came from its limit of 10 or 11.

On a second host, `reference_network` ran two at a time on 16 cores each: 0 beside 1%, and bursts beside 3%. The same figures:

| Commit | Loss | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| 7225405 | 0 | 1,034 / 1,131; 258; 9 | 1,016 / 1,053; 293; 2 | 951 / 1,079; 307; 3 |
| 7225405 | 1% | 2,735 / 3,280; 409; 9 | 2,697 / 3,521; 595; 2 | 1,919 / 2,279; 525; 3 |
| cccc054 | 0 | 785 / 821; 126; 2 | 768 / 823; 117; 2 | 752 / 808; 121; 2 |
| cccc054 | 1% | 777 / 807; 126; 2 | 763 / 832; 127; 2 | 778 / 814; 127; 2 |
| cccc054 | 1% in bursts | 779 / 811; 146; 2 | 783 / 791; 134; 2 | 803 / 817; 148; 4 |
| cccc054 | 3% | 798 / 829; 126; 2 | 809 / 831; 123; 2 | 776 / 841; 126; 4 |

Only 7225405 at 1% had violations (13, 14 and 4, of P9 and P16 to P18) or moves without a fault (1, 4 and 3). At cccc054, the stages' p99 were 64 to 98 for `encode`, 26 to 28 for `commit` (43 to 70 with bursts), 42 to 46 for `relay`, and 7 to 11 for `viewer_link`.

**The slow first round did not recur, and its cause is still not established.** This time 0.2.0 ran first on each host, and its first round was like its others.
**Wrong guess:** that the VM's first access to each memory page delays the encoders. I alternated `segment_delay`, cut to 36 s, between unused memory and memory that had been written and freed. The p99 of `encode` was 74 and 74, against 68 and 72.

### The last segment of a broadcast

Those short runs had a segment delay p99 of 73 to 79. At its full 60 s and alone on the second host, `segment_delay` gave a p99 / maximum of 48 / 136, 45 / 123 and 42 / 134. Between them, 7225405 gave 32 / 35 and 42 / 55; the budget did not allow a third run.
In each run of cccc054, the six slowest segments were the last of their broadcasts, and no earlier segment took over 37 ms. Frame batches are the probable cause, since nothing announces that such a segment ends early. I did not test that.

### HTTPS

`delivery_benchmark.py https --mtu 1500 --runs 1` followed each `failover` of cccc054. Viewers per core:

| Server | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| vmesh | 4,421 | 3,913 | 4,189 |
| nginx | 2,523 | 2,204 | 2,374 |
| nginx with Nagle's algorithm | 2,355 | 2,306 | 2,084 |

The ratio of medians is **1.76**, against [2.07 on another VM](measurements-0.2.0.md). Both medians are inside that VM's ranges. Release 0.2.0 did not run here, so a small regression is not excluded.

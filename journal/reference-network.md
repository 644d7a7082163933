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

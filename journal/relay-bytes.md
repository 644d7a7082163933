# The CPU time of a relayed byte: halved, and short of the goal

## Problem

Release 0.4.0 took 5.3 to 7.5 CPU seconds per GB that a relay receives and forwards, and 10.7 to 13 at 1% loss. The goals were 2.5 and 4.
The limits are about 1 and 2.4: the cipher twice, and the kernel's UDP path with and without receive offload. A byte was copied 14 times.

## Method

One relay on its own core forwards 40 ladders of 6/3/1.5/0.75 Mbit/s (450 Mbit/s) from 20 origins to one edge, at an MTU of 1,500. A figure is the CPU time of its threads over 6 s, divided by the delivered payload.
Compilers kept the host's load average at 60 to 160, and ran on the relay's core whenever it slept. Equal builds differ by up to 30%, and 0.4.0 itself is a quarter slower than above.
So only ratios mean much, and the gain of a single small change is not resolved.

| Two windows of one run each, in this order | Clean, s/GB | 1% loss, s/GB | Packets sent per second: clean; lossy |
| --- | --- | --- | --- |
| With everything below, the two cores, and subscriptions per channel | 3.8, 3.5 | 7.6, 6.3 | 40,500; 41,800 |
| 0.4.0 | 8.6, 7.8 | 15.7, 12.7 | 50,400; 60,600 |

That is 2.3 and 2.0 times less. Scaled to the first paragraph's figures, it would be about 2.8 and 5.8. **Neither goal is met.**

## Each change

Single windows. The first two rows have 48 ladders, at which 0.4.0 was collapsing (9.9 s/GB).

| Change | Clean, s/GB | 1% loss, s/GB | A figure that load does not distort |
| --- | --- | --- | --- |
| Shared payloads, still copied into protobuf by the transport | 7.1 | | |
| [The cipher](peer-packet-cipher.md), [urgency](message-urgency.md), and payloads beside the envelope | 4.3; with 40 ladders 4.6, 4.8 | 7.5; 6.5 | 7 copies instead of 14. The cipher's share falls from 28% to 8% |
| Wide shards, a ring for sent packets, and vector digests | 4.1, 4.9 | 7.1, 7.5 | 16% fewer packets |
| At most one wakeup per millisecond | 3.7 | 7.2, 5.8 | Lossy wakeups per second: 1,860, then 590 to 660 |
| The same with 2 ms (not kept) | 4.2 | 6.6 | 330 |

System calls per MB, at 1% loss: 480 after the second row, 210 after the fourth. On a clean network, about 145 after the first two.

**Payloads.** The payload comes first in a message and the envelope last, so the receiver shortens its reassembly buffer and moves it into the protobuf field. No receiving code had to change.
The copies that remain are the kernel's two, decryption, reassembly, the segment's body, the packet, and encryption.

**Wide shards.** A block has 37,152 bytes, which is 32 shards for an MTU of 1,280 and 27 for 1,500. So the size can change from block to block, and no short packet ends a segmentation batch early.
A link that loses the larger MTU sends its unfinished blocks again in narrow shards.

**Wakeups.** I expected them to dominate at 1% loss, where packets arrive one by one. Five sixths of them were worth about a tenth of the time.
An interval of 2 ms would limit a link inside a cabinet to about 700 Mbit/s, because its window is 192 KiB (computed). The log core does not batch: a chain of requests and replies would pay the interval at each step.

## What stands in the way

The profile at 1% loss, after the fourth row:

| Part | % |
| --- | --- |
| Kernel: sending, of which 18 are the emulator's device and its segmentation | 25 |
| Kernel: receiving one packet at a time | 18 |
| Kernel: sleeping and polling | 7 |
| Link, sending: copy, parity, bookkeeping | 10 |
| Link, receiving | 8 |
| Delivery logic, with 3 for the segment's body | 15 |
| Cipher | 4 |

Half of it is the kernel's, and of the rest no function has over 6% (`memmove`; then `malloc`, 5%). A network card would take the segmentation and give receive offload, so the clean figure is the nearer one to real hosts.
Next would be an allocator with size classes, a segment that keeps its chunks instead of joining them, and accounting per burst instead of per packet. I estimate 4, 3 and 8%.

## Small messages

An unwatched channel at 48 kbit/s and 30 frames/s, before its appends were batched, sent 270 packets/s on a clean network. Of them 17 were pure acknowledgements, where 0.4.0 had 136; that count includes those between controllers.
At 1% loss it sent 400 to 421, mostly for the parity of appends.

| Change | Packets per channel and second |
| --- | --- |
| A heartbeat shares the last packet of its append, and a rendition's early appends get no parity | 421 to 341 at 1% loss, with real processes |
| The second of these alone, after batching, in the simulator on the reference network | 246 to 233 |
| Then no acknowledgement for a duplicate that follows its reply | 233 to 225 |

Only the heartbeat's change is in the product. The other two alter every simulator run, and have not passed its whole suite.

A subscribed rendition of that ladder averages 2.8 KB/s, which is 2.05 full packets a second. The goal of 2 packets/s is therefore just below the floor of its bytes.

## Page faults

`relay_cost` at fae409b took 4.1 and 4.9 s/GB on a busy host. Its profile: sending 20%, receiving 5%, interrupts and context switches 8%, the link and the transport 17%, copying and clearing 9%, the cipher 7%, `malloc` 6%, delivery logic 3%, and the node's idle threads 9%.
The only part that nothing needs was page faults and `munmap`: 5% with 32 ladders and 12% with 14. The allocator returned the segments' buffers to the kernel, and the next segment faulted them in again.

With a fixed mapping threshold of 8 MiB and a trim threshold of 16 MiB, that part is 0.1%. Each heap may keep that much. With 14 ladders the figure fell from 5.2 to 3.9 s/GB, in one run each, of which only the 12% is resolved.
**The goals of 2.5 and 4 remain unmet.** No other function of ours has over 1.3%, so the next step is the link's accounting per burst instead of per packet.

# Segment delay without faults

## Problem and roofline

On loopback the p99 was 57, 49 and 67 ms against a goal of 50, in runs that the checker called invalid. On virtual machines with a 25 ms round
trip and 0.1% loss it was 475 ms against 150.

| Step after the last frame is due | Round trips |
| --- | --- |
| Broadcaster to ingest node | 0.5 |
| The frame commits, a replica learns of it, and sends it to the primary | 2 |
| 16 ms of encoding; the chunk commits, and a replica learns of it | 1.5 |
| Replica to relay, and relay to edge | 1 |
| Playlist, request, and the segment's first byte | 1.5 |

The goal's four round trips are the steps between cabinets. When every link is slow there are 6.5, so no transport can meet it.

## Measuring

The first step was the debug event `segment_cached` and the report's `steady_stages`, which separate the mesh from the viewer's link.

The round trip that the nodes emulate has no TCP in it, and the kernel here has no netem. A throwaway program therefore held every packet of a
run's network namespace for 12.5 ms on a tun device, and dropped 0.1%. With 10 channels, timers for encoders and an MTU of 60,000, it gave
179 / 546 ms (median / p99), close to the virtual machines' 183 / 475. It then ranked the options as they did.

The virtual machines ran `multi_host_segment_delay`, three builds in turn, three times. A first series was discarded: the script stopped the nodes
one second before the load ended, which the checker rightly reported as P10.

## The late generator

The late timers were those of the viewer processes. Each had 200 viewers, and the blocked ones wake together. A timer waits for one read of
every ready socket. Firing timers between the reads would have lowered the figure and hidden the sockets' wait, which
that figure is meant to bound. Instead a process gets less to read when the scenario's delay limit is tight: ten processes instead of two.
The loop also rounded each timeout up to a millisecond, which made frames late. The two changes were timed together, with the same nodes:

| Generator | Lateness p99 of the worst process, ms | Segment delay, ms |
| --- | --- | --- |
| Before | 5.4, 6.1, 5.6 | 20 / 44, 18 / 58, 22 / 111 |
| After | 2.4, 2.8, 1.6 | 17 / 50, 19 / 42, 16 / 38 |

## Chunks ahead

[chunk-push.md](chunk-push.md#the-second-attempt) has the numbers. It is the one change to the product. First segments were slow because the
connection for segments opened at the first push, and began in slow start. Now the first chunk opens it.

What remains on loopback is 720p of the two most watched channels, where the probe's download takes 10 to 30 ms instead of 1. The guess was BBR's
pacing. With `congestion_control=reno` the same samples took 22 to 41 ms, so it is not. More likely the probe waits among that node's other viewers of the segment; that was not tested.

## A shorter retransmission timeout

A message's last packet can be repaired only by a timer, to which Linux adds 200 ms. About ten such packets lie on a segment's path, so 0.1% loss
should reach the p99. 4daa538 sets `TCP_RTO_MIN_US` (Linux 6.15) to 20 ms on peer connections, and keeps the redial at 200 ms. 624b1cc removes it.

| Median / p99, ms | Chunks ahead | And 20 ms |
| --- | --- | --- |
| Tun device | 188 / 386, 180 / 380, 179 / 355 | 184 / 372, 176 / 395, 177 / 377 |
| Until the viewer's node has it, after the second segment: p99 | 202, 191, 196 | 178, 182, 181 |
| Virtual machines | 154 / 282, 160 / 299, 159 / 294 | 153 / 280, 158 / 297, 154 / 272 |
| Until the viewer's node has it: p99 | 143, 153, 143 | 144, 152, 152 |
| Retransmitted packets in the last 30 s | 403, 398, 460 | 577, 537, 708 |
| Tun device, MTU 1,500, Reno: p90 until the viewer's node has it | 387, 199, 225 | 280, 297, 1,881 |

`ss` showed the timeout at 48 ms, so the option worked. But it gains nothing on the virtual machines, probably because another frame or chunk follows within 33 ms on most
connections, and reveals the loss. It also has a risk: under a loss-based algorithm, Linux shrinks the window of a connection that was idle for one timeout, which would then be before
every chunk. In the last Reno run, queues overflowed, four leases were lost and promises were violated. One run does not prove that the option caused it.

## An MTU of 1,500 bytes

With five channels the tun program used a whole core and the cluster collapsed under both builds, so those runs say nothing. With two channels and 240 samples a run:

| Algorithm | Saved segments | Chunks ahead | And 20 ms |
| --- | --- | --- | --- |
| BBR | 239 / 680 | 206 / 537, 245 / 767 | 218 / 611, 239 / 843, 214 / 531 |
| Reno | | 551 / 1,565, 517 / 1,504, 509 / 1,559 | 465 / 1,671, 465 / 1,482, 575 / 1,397, 662 / 10,843 |

- **BBR's** slow samples lose 300 to 500 ms in one stage. `ss` showed connections with unsent data and a window of 4 packets: BBR measures the round trip that way for 200 ms
  every 10 s. That is 1.9 Mbit/s here, and unnoticeable at an MTU of 60,000. A second connection per lane might avoid it; not built.
- **Reno** has no such pause, but 0.1% loss holds it near 18 Mbit/s by Mathis's formula, and the viewer's link then takes 0.3 s at the median. So the nodes do not select an algorithm.
- **CUBIC** was not measured: the kernel did not allow it as a namespace's default.

## Not built

- **Replicas that acknowledge to each other** would save half a round trip for the frame and half for the chunk, 22 ms of 154. The commit rule would need a new proof.
- **A faster repair.** Of its 59 to 77 s, 24 are `node_timeout` and `replica_timeout`, which keep a restart from moving replicas. The rest is `repair_mib_per_second`. A higher default
  would compete with the syncs of live channels on a slow disk, which was not measured, and no viewer waits for a repair. Both are settings.

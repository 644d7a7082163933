# Paced datagrams over DTLS

Supersedes [stream-redial.md](stream-redial.md). [Parity](link-parity.md) and [rate control](link-rate-control.md) have their own entries.

## Problem

On the reference network (MTU 1,500, 30 ms, 10 ms of jitter, 1% loss), release 0.2.0's failover p99 was 2.1 s on one VM and 4.3 s on twelve with BBR,
and it never recovered with CUBIC. TCP takes random loss for congestion, and all logs between two nodes waited in one stream. A study of one
link gave a frame p99 of 221 ms with BBR, 61 ms with paced datagrams and retransmission, and 28 ms with parity.

## Options

| Option | Why not |
| --- | --- |
| QUIC (ngtcp2) with our own rate controller | The same delay as DTLS in the study, but it needs a patch, and so a copy of the library |
| SRT | No certificates, no congestion control, its own threads |
| More TCP connections | 112 to 224 ms at 1% in the study, and it depends on the host's settings |
| DTLS for the handshake, and our own records with exported keys | No 64-packet replay window and less CPU time per packet, but a home-made cipher layer again |

## Decisions

**Messages, not byte streams.** Each shard names its message, the sender's oldest unfinished message (the floor), and the one message that
must be delivered first. The receiver has no table of streams, so nothing opens, closes or leaks, and a restarted receiver can join in the middle.
A message gets its number only when it begins, so dropping a stale one leaves no gap. Each lane has its own numbers: with one floor, a 256 MiB segment would
have held back the window of the small messages.

**The link outlives its keys.** Associations only carry packets. A key update, a simultaneous open and a redial are therefore the same event, and need no code in
the link. A restart shows as a new link id.

**Cookies only under load.** A cookie costs a round trip, and a broadcaster that moves to another ingest node makes that node dial its replicas inside the failover.
The hello is padded and the reply is limited to three times the input, so there is no amplification without a cookie either.

**OpenSSL's own retransmission.** I first meant to resend the cached bytes of a flight. That can deadlock: a ChangeCipherSpec that arrives early is discarded, but
marks the replay window, so its copy is discarded too. Only the client has a timer. The server repeats its flight when it is asked again.

**Eight sockets on one port.** Debian's `rmem_max` gives a socket about 180 packets. A connected socket per peer would cost a linear search per packet before Linux 6.13.
With `rmem_max` at 212,992 the reference scenario was unchanged (failover p99 742 ms, steady p99 125 ms; one run).

**Kernel timestamps**, so that a busy process is not taken for a queue. My first version bounded a packet's age at 10 s. Reading it again, I saw that a wall clock
that differs from the kernel's would make every packet look 10 s old. An age now counts only if it is shorter than the time since the socket was last empty.

## Results

`reference_network.json` on one 8-core VM with timer encoders, 20 cabinet losses, one run each. The last column includes the lease and commit changes.

| Loss | 0.2.0 with BBR: failover p99, steady p99, ms | Now, with CUBIC |
| --- | --- | --- |
| 0 | 1,019 to 1,292; 227 | 770; 139 |
| 1% | 2,104; 592 | 811; 165 |
| 3% | 4,697; 544 | 786; 169 |

The transport by itself, at 1%: the commit before it (ef31b89, TCP with BBR) had 1,661 and 266 ms, and the one after it (0eabdee) 811 and 165 ms.

## CPU time: a miss

I expected batching to lower it. Three 6 Mbit/s channels and 20 viewers on five nodes, timer encoders, loopback, four cores of a shared machine at a load average of about 40.
The figure is cores of the protocol thread per channel, alternately:

| Build | Cores per channel | Segment delay p99, ms |
| --- | --- | --- |
| 0.2.0 | 0.138; then 0.132, 0.119, 0.130 | 35; then 42, 42, 42 |
| Packets of 1,280 bytes, one run | 0.169 | 40 |
| With large packets | 0.163, 0.146, 0.146 | 40, 52, 45 |

The new builds also have the release's other changes, such as more commit notices.

The profile is flat: libssl and libcrypto 14%, the link 5%, the rest of the transport 4%, `sendmmsg` 14%. TLS over TCP made 16 KiB records; this makes 14 times as many.
Hence packets of seven shards where a probe shows that the path carries them and the link has no loss. That gains about a tenth, on loopback and with jumbo frames only. The rest follows the 1,200 sends and wakeups per channel and second. On
the reference network the same load took 0.21 to 0.28 cores, without receive offload and with the emulator on the same cores. Shards of 1,392 bytes for an MTU of 1,500 would save a sixth of the packets; I did not build that.

A handshake costs each end 1.05 ms, 0.26 ms of it on the protocol thread, and keeps 77 KiB (`net_test`, `HandshakeMeasurement`). A pair of nodes had up to four TLS connections of 22 KiB.

## The simulator

It runs the links on serialized messages, without DTLS and handshakes. 300 seeds took 26 s of CPU time before and 42 s after. Message-level loss, duplication and delay remain
as a `chaos` fault that bypasses the link: the link hides all three, and the protocols must not rely on that. The fleet simulation stays at message level.

## Fuzzing

The `link` target feeds packets to a link that has messages in flight. 164,000 runs under ASan and UBSan, in one minute, found nothing.

## Nodes that are short of CPU time: partly open

`small_disks.json` (0.25 cores per node) collapsed on some VMs, where 0.2.0 did not. I reproduced that at 0.15 cores, with two or three clusters at once on four shared cores.
Each row is one run unless it lists several, and adds to the row before it. The runs are noisy, and other commits landed between them.

| Version | Violations | Leases expired | Released for `degraded_link` |
| --- | --- | --- | --- |
| 0.2.0, with its own checker | 53, 3, 5, 7 | 10, 0, 0, 0 | 4, 0, 0, 2 |
| Messages handled as they are read | 515 | 334 | 233 |
| Heartbeats at once, other messages from an inbox in slices of 1 ms | 362, 321 | 0, 14 | 110, 257 |
| The pacer makes up for a late wakeup | 300 | 7 | 133 |
| One timeout instead of 48 on a clean link; the backlog counts by bytes, not by age | 291, 348, 297, 314 | 2, 4, 6, 3 | 87, 86, 155, 129 |
| The inbox's delay lengthens the reply timeout | 71, 313 | 2, 5 | 40, 109 |

0.2.0 had a separate socket for heartbeats, which I had not counted as a feature. The estimator ignores a busy process on purpose, so retry intervals stayed at 50 ms while
replies waited for seconds, and one run logged 6,945 lease requests. Slices of 10 ms changed nothing, and dropping messages after 300 ms in the inbox was worse (434 violations).
Two causes remain. A node needs about a fifth more CPU time than in 0.2.0, so it saturates earlier. And frames that wait in the inbox count as input delay, which the move policy attributes to the link.

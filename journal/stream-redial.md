# Redialing stalled TCP streams

## Problem

A lease survives a 500 ms outage, but records travel over TCP, which retransmits on an exponential
timer. The stream therefore stays silent after the link returns, for longer the longer the outage
was. Heartbeats are datagrams, so they show at once that the path works again.

## Measurement

`RedialMeasurement` in `tests/net/` sends a 25 kB message every 33 ms and a heartbeat every 50 ms
between two transports in a private network namespace, and drops all packets with nftables. Each
cell is the median/maximum of 11 trials, in milliseconds from the first heartbeat echo to the first
stream message. Loopback, on a shared 32-core virtual machine with a load average near 27.

| Hook | Outage | No redial | Redial |
| --- | --- | --- | --- |
| input | 150 ms | 0/28 | 0/2 |
| input | 500 ms | 135/169 | 17/32 |
| input | 1,000 ms | 465/495 | 12/33 |
| output | 1,000 ms | 0/10 | 0/14 |

From the start of the command that removes the rule, the 500 ms row is 161/179 and 41/83. What
remains with the redial is the wait for the next heartbeat and the next message.

Two results are not what one would expect:

- A 150 ms outage needs no help. No retransmission timeout has fired, so the next write leaves at
  once and repairs the loss.
- A drop in the `output` hook stalls nothing. The error returns to TCP, which does not count the
  packet as sent, and tries again at the next write. A partition test must drop in `input`, or it
  never exercises the backoff.

The first run showed no stall in any row. The chain was named `all`, an nft keyword, so no rule was
installed. The check on nft's exit status caught it.

## Design, and the options rejected without building them

- **One connection per direction.** Only the sender knows that it is stalled, and it can replace its
  own connection with no negotiation. A shared connection halves the descriptors, but needs a rule
  for simultaneous dials and redials.
- **The trigger is `TCP_INFO`, not a timer.** "No acknowledgement for N ms" also describes a receiver
  that is slow to read, where a redial discards megabytes and adds load. The stream is stalled only
  if the kernel is backing off with an open window, and its last retransmission has had two round
  trips plus 10 ms to be answered. A test holds a receiver still for 1 s and expects no redial.
- **Connection attempts race.** Replacing a pending connect at each heartbeat would never complete on
  a path whose round trip exceeds the heartbeat interval. The oldest of up to four attempts is kept,
  and the first to connect sends the handshake.
- **Data in the old socket is lost.** Replaying it would need sequence numbers and a second copy of
  every unacknowledged byte. The protocols above retransmit anyway, since any connection can reset.
  The table measures the transport alone; their retransmission comes on top.

## Known gap

A single message sent in the last 200 ms of an outage, with nothing after it, waits for TCP's first
timer. Redialing sooner would turn every ordinary tail loss into a lost message.

## Memory

All inbound connections read into one 256 KiB buffer, and each keeps only an incomplete frame. An
idle node in a six-node cluster measured 14 MB resident (3.2 MB proportional, 2.3 MB anonymous) and
0.06% of a core.

# Queues by class, and credit for the bulk lane

## Problem

One queue held every received message, and dropped at 64 MiB or 3 s, after the link had acknowledged. Senders felt no pressure, a dropped chunk caused the fetch of a whole segment,
and those fetches waited in the same queue. A relay that passed its capacity stayed collapsed.

## Queues

Strict priority would starve barriers under a backlog of pushes, and no viewer plays without a barrier. So during a backlog each class leaves every third turn to the lower ones.
Only the classes that keep their order can ask senders to pause. Otherwise a flood of joins, whose oldest entry is always a second old, would stop the pushes.
The class also ranks messages at the sender, so a push no longer waits behind a fetch reply of its own log.

## Credit

`BulkPauseTest` offers a receiver three times the 5 MB/s that it handles, over a path of 30 ms and 1 Gbit/s.

| Rule after a backlog | Longest wait | Receiver busy | Dropped |
| --- | --- | --- | --- |
| Pause for as long as the oldest message has waited | 3 s | Over 90% | 711 |
| Pause for half of that, then 16 KiB in flight until the backlog is gone | 2.3 s | 87% | 0 |
| The same pause; halve the window down to 64 KiB, and grow it by a quarter per round trip | Under 0.5 s | 84% | 0 |
| Pause for an eighth | Under 0.5 s | 86% | 0 |
| Down to 96 KiB, growing by half | Under 0.5 s | Over 90% | 0 |

I expected a pause alone to settle. It does not, because the wait reports a backlog 50 ms and a round trip late, and a sender with a full queue delivers megabytes in that time. It needs memory, which the window provides.
Exact credit in bytes would need accounting per link in the queue, and an update whose loss stalls the link. A pause ends by itself.

Credit only moves the backlog to the senders, which drop after 10 s or 32 MiB. A relay that is offered more than it can carry must still shed streams.

## With real processes

A relay of 8 ladders was stopped for 50 ms after every 0.8 ms of running, for 16 s. It got 0.027 cores, about half of its usual time. Its watchers still received every segment, with a p99 of 1.4 s, and 0.19 s in the next window. It dropped no message.
Release 0.4.0 delivered 34%, and had a p99 of 6 s in the next window. That is one run each, on three shared cores that 0.4.0's origins saturated, so the comparison favors the new build. I did not repeat the collapse at 352 renditions.

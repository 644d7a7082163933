# The load generator and the history checker

## Problem

The promises are about every response to 900,000 viewers. A history with a line per response
would grow by 900,000 lines a second, and a checker that shared the product's codec would repeat
its mistakes.

## Design

- One single-threaded epoll process per shard. A process may hold 20,000 descriptors, so many
  processes are needed anyway, and threads would add only locks. Not measured against threads.
- The runner derives every broadcast and fault onset from the seed before the start. Viewer
  processes then know which channels are live, and when a phase falls, with no messages between
  processes or hosts.
- A channel's broadcaster and probes share a process. Payloads are regenerated from (session, index,
  content version), so none is stored. Each distinct body is recomputed once; viewers only hash.
- A process records an observation only when it is new. The surge scenario received 1,858,487
  segments (23.9 GB) and left a history of 5.9 MB.

## What went wrong

All runs shared 32 cores with compilers, at a load average of 25 to 115.

| Symptom | Cause | Change |
| --- | --- | --- |
| Nodes measured 0.01 to 0.05 cores under a cap of 1, and shed renditions: 140 violations | The cgroup that holds all nodes had the default weight, that of one thread | A weight proportional to the core count. The same scenario then had 0 violations |
| Generator lateness p99 of 503 ms at 4,000 viewers | First guess: history writes on the event loop, on a busy disk | A writer thread. 180 ms, but the machine was also quieter, so the gain is unproven |
| Still 180 to 566 ms | Scheduler statistics showed 1.1 s on a core and 4.1 s waiting for one. With autogroup scheduling, a process's niceness counts only within its session | Set the session's niceness: 80 ms. Then fewer viewers per process |
| A node stalled 1.7 s after a clock step, and lost its leases | Suspected, not proven: libfaketime rereads its file under a lock inside `clock_gettime` | A small library that adds a memory-mapped offset. No stall in the next run, and the step is immediate |
| 2,659 responses of 404, and 206 unverified segments | A probe asked for segment -1 when a rendition returned with an empty playlist | Fixed. The rule that an unverified body is a violation exposed it |
| The steady population was complete only at 14 s | Viewers waited for `behind_live_s` of media before joining | They join at the first segment, and delay only playback |

`segment_saved` cannot audit "saved before listed": a replica logs it when it learns of the commit,
which may follow the listing. Replicas now also log `segment_synced` when the record is durable.

etcd connects from 127.0.0.1 whatever it listens on, so an address filter cannot cut off a member's
outgoing connections. A partitioned member is therefore also paused, and the report says so.

## Known limits

- Rate limits use one HTB queueing discipline on the loopback interface, whose lock all traffic shares.
- Power loss on one machine keeps unsynced writes.

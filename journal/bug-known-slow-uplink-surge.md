# A surge on slow uplinks stalls another channel

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. Two causes are fixed. `tests/bugs/history/known_slow_uplink_surge.py` shows it, as an expected failure.

- **Trigger:** 600 viewers join one channel on four uplinks of 12 Mbit/s, with the default `uplink_mbps`.
- **Expected:** the other channel advances within 4 s, under the same epochs.
- **Got:** gaps of 10.5 and 4.5 s, with 14 and 6 new epochs.
- **Causes:** bytes that are already in the viewers' sockets, and relay pushes, ignore the egress limit. The transport repairs overflow losses without slowing down: a trace showed up to 110 Mbit/s sent to peers on an uplink of 12. `MovePolicy` then takes the lag for a degraded link.
- **Runs:** 2 of 2. It held with 300 viewers on 20 Mbit/s.
- **Control:** 2.4 s and no new epoch with 4 viewers.

## What is fixed

- Each viewer thread kept a quantum of credit from the default rate, 2.3 MB, and spent it unpaced after the limit fell. A trace showed 29 Mbit/s written under a limit of 7.
  `EgressScheduler::acquire_credit` now drops the excess. `KeepsNoCreditFromAHigherRate` failed before.
- An idle node sampled once a second. Its first viewer now starts the interval of 250 ms.

## Later attempts

The rows are cumulative, except where stated. The host withheld about half of the cores' time, so the runs vary widely.

| Change | Longest gap, s | New epochs | Passed |
| --- | --- | --- | --- |
| The two fixes above, which are the present code | 2.9, 3.3, 3.0, 7.5, 9.6 | 0, 1, 4, 1, 0 | 1 of 5 |
| Socket pacing, paced pushes and the smaller window, as below | 2.8, 3.9; on two cores 3.0 to 12.8 | 0, 0; 0 to 3 | 2 of 2; 1 of 5 |
| Without socket pacing, and with no `degraded_link` move during a surge | 18.3, 10.6, 2.7, 6.5, 8.8, 3.1, 6.1 | 1, 0, 0, 4, 3, 0, 0 | 2 of 7 |

- Socket pacing let the limit fall to 1 Mbit/s in one run, since a paced backlog looks like a slow uplink.
- Postponing `degraded_link` moves did not help: replicas replaced the same primaries instead.

## After the fix of the flood

Links now [slow down at a full queue](bug-short-queue-flood.md). Two runs at a time shared four cores:

| Change | Longest gap, s | New epochs | Passed |
| --- | --- | --- | --- |
| None | 5.0, 4.6, 7.6, 7.0, 10.3, 9.9, 7.9, 7.7 | 3, 0, 0, 2, 0, 0, 1, 0 | 0 of 8 |
| A fixed peer window of 24 KB | 11.0, 6.7, 6.5, 11.6 | 3, 1, 1, 2 | 0 of 4 |

- The gaps also occur without a new epoch of a rendition. Blocking reloads waited up to 6.6 s, and single segments took up to 5.1 s.
- In one run's log, the first lease moved before any node had shed load, and the other channel's publisher reconnected three times.
- Bursts to peers still reach 28 Mbit/s for 250 ms, since links share no budget. Pacing them together at the egress limit was not tried: a wrong limit would then throttle replication.

## The first attempt

The rows are cumulative, and include the [first attempt for jitter](bug-known-jitter-sheds-renditions.md#failed-attempts).

| Change | Longest gap, s | New epochs |
| --- | --- | --- |
| None | 6.5 | 13 |
| `SO_MAX_PACING_RATE` on sockets with a backlog; pushes paced by the limit; a sample within 250 ms of the first viewer | 6.6, 12.9 | 0, 2 |
| A smaller window on a link that loses a third of its bytes in two intervals of 100 ms | 2.9, 3.3 | 2, 3 |
| Slower probing after an overflow | 4.6, 2.6, 4.9 | 0, 0, 2 |

Even the run that passed moved leases of the surging channel, which the script does not count.
Two runs of `uplink_below_setting` missed P9 at the surge's start, with 4.26 and 4.55 s, perhaps because a probe's socket was paced.

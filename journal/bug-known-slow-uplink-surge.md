# A surge on slow uplinks stalls another channel

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. A fix was tried, and is not merged. `tests/bugs/history/known_slow_uplink_surge.py` shows it, as an expected failure.

- **Trigger:** 600 viewers join one channel on four uplinks of 12 Mbit/s, with the default `uplink_mbps`.
- **Expected:** the other channel advances within 4 s, under the same epochs.
- **Got:** gaps of 10.5 and 4.5 s, with 14 and 6 new epochs.
- **Causes:** bytes that are already in the viewers' sockets, and relay pushes, ignore the egress limit. The transport repairs overflow losses without slowing down: a trace showed up to 110 Mbit/s sent to peers on an uplink of 12. `MovePolicy` then takes the lag for a degraded link.
- **Runs:** 2 of 2. It held with 300 viewers on 20 Mbit/s.
- **Control:** 2.4 s and no new epoch with 4 viewers.

## An attempt

The rows are cumulative, and include the [attempt for jitter](bug-known-jitter-sheds-renditions.md#an-attempt).

| Change | Longest gap, s | New epochs |
| --- | --- | --- |
| None | 6.5 | 13 |
| `SO_MAX_PACING_RATE` on sockets with a backlog; pushes paced by the limit; a sample within 250 ms of the first viewer | 6.6, 12.9 | 0, 2 |
| A smaller window on a link that loses a third of its bytes in two intervals of 100 ms | 2.9, 3.3 | 2, 3 |
| Slower probing after an overflow | 4.6, 2.6, 4.9 | 0, 0, 2 |

Even the run that passed moved leases of the surging channel, which the script does not count. Not tried: postponing a `degraded_link` move while the limiter drains the viewers' queue.
Two runs of `uplink_below_setting` missed P9 at the surge's start, with 4.26 and 4.55 s, perhaps because a probe's socket was paced.

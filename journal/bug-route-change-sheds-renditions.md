# One constant rise of the round trip cuts the egress limit a thousandfold, and withdraws renditions

**Open.** Found by a model that tested the running system. A fix was tried, and is not merged. `tests/bugs/history/route_change_sheds_renditions.py` shows it, as an expected failure.

- **Trigger:** one node's round trip to the other cabinets rises once, by 250 ms, as after a change of route. There is no loss or rate limit. The node serves 20 Mbit/s, of 10,000. A step of 60 ms also did it once.
- **Expected:** no 503 `overloaded`.
- **Got:** `vmesh_egress_limit_bits_per_second` falls to 9 to 11 Mbit/s, below the demand. The source is withdrawn 9 to 11 s later, for 4 to 5 s. In a random run, two withdrawals outlasted the end of the delay by 18 and 22 s, and listed segments got 503.
- **Cause:** `EgressLimiter::decrease_limit` (`src/protocol/delivery/egress_limiter.cc`) lowers the limit for 2.5 s although the delay does not respond. `is_delay_external` then moves only the base in `LoadMonitor::measure_uplink_delay`. The decreases stay, and their count slows the recovery up to 64 times.
- **Runs:** 3 of 3. A single step of 60 to 600 ms caused a withdrawal in 8 of 14 trials, and lowered the limit in all, so the script tries up to three.
- **Control (no step):** no refusal.

With the [attempt for jitter](bug-known-jitter-sheds-renditions.md#an-attempt), the limit stayed at 10,000 Mbit/s through all three steps (one run).
Its first version fell to 1 Mbit/s and failed. It accepted a socket backlog after one sample, and counted sockets with nothing in flight.

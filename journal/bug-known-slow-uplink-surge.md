# A surge on slow uplinks stalls another channel

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/history/known_slow_uplink_surge.py` shows it, as an expected failure.

- **Trigger:** 600 viewers join one channel on four uplinks of 12 Mbit/s, with the default `uplink_mbps`.
- **Expected:** the other channel advances within 4 s, under the same epochs.
- **Got:** gaps of 10.5 and 4.5 s, with 14 and 6 new epochs.
- **Cause:** not examined. The manual attributes it to the seconds that `EgressLimiter` (`src/protocol/delivery/egress_limiter.cc`) needs to measure the uplink.
- **Runs:** 2 of 2. It held with 300 viewers on 20 Mbit/s.
- **Control:** 2.4 s and no new epoch with 4 viewers.

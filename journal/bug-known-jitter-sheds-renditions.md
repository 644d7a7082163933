# Jitter on all links withdraws renditions without overload

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/history/known_jitter_sheds_renditions.py` shows it, as an expected failure.

- **Trigger:** 20 s of a varying extra delay of 10 to 60 ms on all links, at 20 Mbit/s of 10,000.
- **Expected:** no 503 `overloaded`.
- **Got:** an egress limit of 3 to 4 Mbit/s, and 724 to 1,003 refusals. They continued when the observation ended, 24 s after the jitter.
- **Cause:** `EgressLimiter::add_sample` (`src/protocol/delivery/egress_limiter.cc`) takes jitter for a queue.
- **Runs:** 2 of 2.
- **Control:** no refusal without jitter.

# Jitter on all links withdraws renditions without overload

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. A fix was tried, and is not merged. `tests/bugs/history/known_jitter_sheds_renditions.py` shows it, as an expected failure.

- **Trigger:** 20 s of a varying extra delay of 10 to 60 ms on all links, at 20 Mbit/s of 10,000.
- **Expected:** no 503 `overloaded`.
- **Got:** an egress limit of 3 to 4 Mbit/s, and 724 to 1,003 refusals. They continued when the observation ended, 24 s after the jitter.
- **Cause:** `EgressLimiter::add_sample` (`src/protocol/delivery/egress_limiter.cc`) takes jitter for a queue.
- **Runs:** 2 of 2.
- **Control:** no refusal without jitter.

## An attempt

1. The viewer threads read `SIOCOUTQ` and `SIOCOUTQNSD`. The peers' delay counted only up to twice the viewers' round trip, estimated from their bytes in flight.
2. Decreases were provisional, and shed nothing, until links lost 10%, sockets held 1.5 s of data, or a response waited 2.2 s. They were reverted if the delay remained at 70% of the rate.

The script then had no refusal (one run). The attempt also had the [changes for a surge](bug-known-slow-uplink-surge.md#an-attempt).
It was not merged, because `uplink_below_setting` and `uplink_overload` failed with it. The first missed P9 at the start of its surge in three runs (4.02 to 4.55 s), and the unchanged build passed beside the last. The unchanged build also failed the second, on two cores of a busy machine.

- In a model whose intermittent jitter also delays the viewers, 2.3% of the samples still had a confirmed limit below the demand divided by 0.7.
- **Wrong guess:** that probing may speed up once the uplink carries 1.3 times the rate at which it queued. That kept a queue of 1 s in `FollowsUplinkWhoseRateChanges`.

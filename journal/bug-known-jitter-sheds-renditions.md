# Jitter on all links withdrew renditions without overload

**Fixed.** Known from earlier runs; a model that tested the known limits reproduced it with `tests/bugs/history/known_jitter_sheds_renditions.py`.

- **Trigger:** 20 s of a varying extra delay of 10 to 60 ms on all links, at 20 Mbit/s of 10,000.
- **Got:** an egress limit of 3 to 4 Mbit/s, and 724 to 1,003 refusals, which outlasted the jitter by 24 s.
- **Cause:** `EgressLimiter` took any delay for its own queue, and set the limit to the demand. Utilization then approached 1 at any load.
- **Fix:** a decrease still paces viewers at once, but it is provisional, and sheds nothing, until the [uplink has proved to be the bottleneck](../src/protocol/delivery/README.md#overload).
  The viewer threads read `SIOCOUTQ`, so the limiter knows what was delivered as well as what was written.
- **Tests:** `EgressLimiterProbeTest` runs 42 patterns of delay, which also delay the viewers, with 16 seeds each. The script has no refusal.
- **Cost:** about one `ioctl` per segment response. An uplink that slows down under a steady load, and drops nothing, is confirmed after 4 to 6 s in the model, and after up to 19 s if jitter came before. Jitter can still hold a segment back for about 2 s.

Shortened to 32 s, `uplink_below_setting` passed three of three runs and refused 68 to 71% of the joins. The earlier build passed two full runs, and missed P9 in one shortened run, which refused 71%. The host withheld about half of the cores' time.

Jitter that begins in a surge has [its own entry](bug-jitter-in-surge-sheds-renditions.md).

## Failed attempts

| Attempt | Result |
| --- | --- |
| The peers' delay counts only up to twice the viewers' round trip, and a wait of 2.2 s confirms a limit (c7ee92c, with the [changes for a surge](bug-known-slow-uplink-surge.md)) | `uplink_below_setting` missed P9 in three runs. In a model whose jitter also delays viewers, 2.3% of the samples had too low a limit |
| Only an overflow or a probe at twice the peak confirms | Shedding began 4 s late in `uplink_below_setting`, and the probes moved leases: 22 and 27 violations |
| Also a burst that waits in the sockets confirms | The surge's first bursts are too small: 5 and 16 violations |
| The confirmed rate follows the limit upwards | It kept the overshoot, 77 Mbit/s on a link of 60. It now follows only what was delivered |
| The peak rate includes all bytes sent to peers | Their dropped bursts refuted a real queue in `known_slow_uplink_surge`, and the node restored its renditions. Only what viewers acknowledge now refutes one (`TakesNoBurstToPeersForTheRateOfTheUplink`) |
| Probing speeds up once the uplink carries 1.3 times the rate at which it queued | A queue of 1 s stayed in `FollowsUplinkWhoseRateChanges` |

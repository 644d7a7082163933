# A rate limit on all links moves leases

**Fixed:** see [shared-congestion.md](shared-congestion.md). Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/ingest/shared_rate_limit_moves_leases.py` shows it. It held in three later runs of three, and runs before a release.

- **Trigger:** Four channels of 1 Mbit/s, and 800 kbit/s on every link between nodes for 12 s (`tc`). The row's other two items have no script.
- **Got:** 17 to 30 changes of holder, including `lease_expired` and the publishers' reconnections.
- **Runs:** 3 of 3, several at a time. The control (100 Mbit/s) holds.
- **Cause, from reading only:** `RateController` keeps a window of at least 192 KiB, which is 2 s of such a link, and adds a queue to its base after 2 s. Heartbeats wait in that queue for longer than a lease.

## An attempt

A link limited its bytes in flight to 50 ms of its delivered rate, and at least 4 KiB, once its round trip had grown by 70 ms over several intervals.
In virtual time, at 2.4 times the path's rate, the queue peaked at about 500 ms and then stayed under 100 ms. The real programs still had 28 moves.

- **Wrong guess:** that the window is the only cause. Four links had queued 63 to 70 KB, or 0.7 s, within 240 ms of the limit, and every ingest node lost its lease before 1 s. No acknowledgement can report that in time.
- Two links also stayed full for all 12 s, for a reason that was not found.
- Publishers are also moved when no frame commits for 2 s, which a link below the demand causes under any window.

A fixed window was tried later, one run each: 29 moves without it, 7 with 24 KB, and 18 with 8 KB. With 8 KB no lease expired, but publishers moved, and primaries were replaced for `no_progress`.

A fix therefore needs leases and ingest to recognize a delay that every node shares. The deep queue at the ingest cabinet, and the first round trip of a new link, were not attempted.

# A rate limit on all links moves leases

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/ingest/shared_rate_limit_moves_leases.py` shows it, as an expected failure.

- **Trigger:** Four channels of 1 Mbit/s, and 800 kbit/s on every link between nodes for 12 s (`tc`). The row's other two items have no script.
- **Got:** 17 to 30 changes of holder, including `lease_expired` and the publishers' reconnections.
- **Runs:** 3 of 3, several at a time. The control (100 Mbit/s) holds.
- **Cause, from reading only:** `RateController` keeps a window of at least 192 KiB, which is 2 s of such a link, and adds a queue to its base after 2 s. Heartbeats wait in that queue for longer than a lease.

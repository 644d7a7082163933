# A moved replica acknowledges nothing even when the other replica of its cabinet is dead

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/storage/moved-replica-stalls-channel.py` shows it, as an expected failure.

- **What a user sees:** one node fails, and no frame is acknowledged for the 30 s observed, although two intact replicas run in two cabinets. `channel show` reports `no_quorum`. The moved node's `/readyz` was 200.
- **Trigger:** three cabinets with one node each. c1-n1 restarts with `cabinet = "c2"`, so no replacement exists. c2-n1 is then killed.
- **Cause (by reading):** `ReplicaLog::send_append_reply` (`src/protocol/log/replica_log.cc`) replaces each acceptance with `RESULT_NO_SPACE`. A writer that counted distinct cabinets would keep both B1 and B7.
- **Frequency:** 3 of 3 at 7a5b2c5. 0.3.0 resumes (1 of 1).
- **Control:** with `cabinet = "c9"`, acknowledgements resume (1 of 1).

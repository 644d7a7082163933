# A node with an empty disk accepts a revoked id

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/storage/empty-node-accepts-revoked-id.py` shows it, as an expected failure.

- **Trigger:** A peer of a revoked node restarts with an empty data directory while the controllers are down.
- **Got:** The revoked node's `/readyz` returns to 200, so the peer answers it.
- **Runs:** 3 of 3, several at a time. The control (the peer keeps its disk) holds.

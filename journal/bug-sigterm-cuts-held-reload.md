# SIGTERM closes a held blocking reload without a redirect

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/delivery/sigterm-cuts-held-reload.py` shows it, as an expected failure.

- **Trigger:** a rolling restart while a channel is off air, for example between sessions, and a viewer waits with `_HLS_msn`.
- **Expected:** 307 to another node, or at least 503.
- **Got:** the connection closes without a response after 2.7 s. The viewer learns of no other node from it.
- **Cause:** `DeliveryService::dispatch_request` (src/protocol/delivery/delivery_service.cc) calls `redirect_viewer` only when a request arrives. `MediaResponder` keeps held requests for up to 6 s, but `DrainMonitor` lets the process exit after `kClientMigrationDuration`, 2.5 s.
- **Runs:** 3 of 3.
- **Control:** the same request 0.2 s after SIGTERM gets 307 at once.

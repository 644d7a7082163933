# SIGTERM closes a held blocking reload without a redirect

Found by a model that tested the running system. `tests/bugs/delivery/sigterm-cuts-held-reload.py` showed it.

- **Trigger:** a rolling restart while a channel is off air, for example between sessions, and a viewer waits with `_HLS_msn`.
- **Expected:** 307 to another node, or at least 503.
- **Got:** the connection closes without a response after 2.7 s. The viewer learns of no other node from it.
- **Cause:** `DeliveryService::dispatch_request` (src/protocol/delivery/delivery_service.cc) calls `redirect_viewer` only when a request arrives. `MediaResponder` keeps held requests for up to 6 s, but `DrainMonitor` lets the process exit after `kClientMigrationDuration`, 2.5 s.
- **Runs:** 3 of 3.
- **Control:** the same request 0.2 s after SIGTERM gets 307 at once.

## Fix

At the stop, held playlist requests are dispatched again, and so redirected. That alone leaves those of proxies, preload hints, and reloads that no node accepts: they get 503 from 2 s after the stop.
Both `StoppingNodeTest` cases failed before.

## Cost

A node whose handover takes longer than 2 s answers no waiting reload with 200 in that time.

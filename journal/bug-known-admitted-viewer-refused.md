# A saturated node refuses an admitted viewer's new connection

**Open.** Found by a model that checked the promises, in 2 to 17% of such connections. `tests/bugs/history/known_admitted_viewer_refused.py` shows it, as an expected failure.

- **Trigger:** a viewer reloads its lowest playlist on a new connection, while viewers that never joined saturate the node.
- **Got:** 503 `overloaded`, in one run. **Control** (no saturation): none.
- **Cause:** `Connection::should_deflect` refuses the first playlist request of a connection, whether the CPU or the uplink is saturated. That is how viewers that arrive from a
  lost cabinet are made to join again. Their URL has the same `admitted` token as that of a viewer that this node admitted.
- **No fix was tried.** The token would have to name the admitting node, and the backup pathway's URL carry another. A repeated request on the same connection is served.

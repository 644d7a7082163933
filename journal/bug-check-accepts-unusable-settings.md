# `node --check` accepted settings with which the node could not start

Found by a model that tested the operator's tools.

**How it showed.** `--check` passed with `congestion_control=bbrr`, or two listeners on one port. The node then exited with `listen_failed`.

**Cause.** Only opening the listeners found either.

**Fix.** The settings are refused if two TCP or two UDP ports are equal. `--check` selects the algorithm on an unbound socket. It cannot open the listeners, because the running node holds them.

**Test.** `NodeConfigTest.ErrorNamesFileKeyAndExpectedValue`, `tests/bugs/storage/check-accepts-unusable-settings.py`.

**Cost.** None.

# A revoked controller can write to etcd

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/network/revoked-controller-writes-etcd.py` shows it, as an expected failure.

- **Trigger:** `/v3/kv/put` of an unused key in the test's own etcd, with the revoked controller's `etcd-identity.pem`.
- **Got:** 200.
- **Runs:** 3 of 3, several at a time. The control (a node's credentials) holds.

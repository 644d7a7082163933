# `credentials revoke` needed etcd after the controllers had restarted

Found by a model that tested the operator's tools.

**How it showed.** With etcd down and the controllers restarted, the command failed with "no controller answers".

**Cause.** It first lists the processes, and `GET /v1/cluster` needed one read of etcd.

**Fix.** That request [now answers without etcd](bug-cluster-status-needs-etcd.md), but with no nodes, so the check against mistyped ids would have refused every node. The command then says that it cannot check the id, and revokes it.

**Test.** `tests/bugs/storage/revoke-needs-etcd.py`.

**Cost.** None.

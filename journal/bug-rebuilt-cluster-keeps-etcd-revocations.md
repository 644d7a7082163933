# A rebuilt cluster's etcd kept the earlier cluster's revocations

Suspected by a model that tested [revocation at etcd](bug-revoked-controller-writes-etcd.md), which caused it.

**How it showed.** A cluster was rebuilt on emptied data directories, and reused an id that the earlier one had revoked. etcd kept refusing that id's new certificate.

**Cause.** A controller never replaced etcd's revocation list with an empty one.

**Fix.** A controller writes an empty list once it has heard most cabinets.

**Test.** `operator/rebuilt-cluster-keeps-etcd-revocations` showed it.

**Cost.** Until then, the earlier list applies.

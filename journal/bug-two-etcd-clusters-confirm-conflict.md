# Two etcd clusters confirm conflicting changes

**Open.** Known from the journal (K2); a model that tested the known limits reproduced it. `ingest/two_etcd_clusters_confirm_conflict` is the expected failure.

In a partition, an operator starts a second etcd on the smaller side, and runs `cluster accept-store` there. Both sides then confirm the creation of one channel.

## Why no fix exists

The larger side receives what it would if the smaller were dead, so it must confirm changes. The smaller receives what it would if the larger were dead, including the operator's statement that it is, and `accept-store` promises changes then.
No message passes between them. Refusing on either side therefore breaks that side's promise in a run that it cannot tell from this one. No fix was built.

A second model checked the argument, and found no gap. A lease does not help: the larger side renews it in its own etcd, and the smaller cannot see whether it does. Only a witness that both sides reach could decide, and the partition may cut that off too.

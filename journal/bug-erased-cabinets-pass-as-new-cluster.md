# Three erased cabinets pass as a new cluster

**Open.** It remained from an [earlier fix](bug-empty-node-verifies-empty-etcd.md), and a model reproduced it. `operator/erased-cabinets-pass-as-new-cluster` is the expected failure.

Three cabinets lose every disk, and start without a fourth that is intact. After 4 s, `channel list` succeeds and is empty.

Their disks, settings and messages are those of a new cluster whose fourth cabinet has not started, and that one must accept commands. Only a new step in every installation could separate the two, so no fix was built.

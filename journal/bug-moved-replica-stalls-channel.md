# A moved replica acknowledged nothing, even when the other replica of its cabinet was dead

Found by a model that tested the running system (`storage/moved-replica-stalls-channel`). It was a regression against 0.3.0.

**How it showed.** c1-n1 restarted with `cabinet = "c2"`, in a cluster without a spare node. After c2-n1 failed, no frame was acknowledged, although two intact replicas ran in two cabinets.

**Cause.** To keep every commit in two cabinets, the moved replica answered each append as if its disk were full.

**Fix.** An acknowledgement names its cabinet, and a commit needs two different ones. `channel show` counts cabinets too.
The first version stalled if one of two neighbors moved away again: the writer had both acknowledgements, and asked for no more. It now keeps probing them.

**Test.** `MovedNodeTest.MovedReplicaCommitsWithTheReplicaOfAnotherCabinet`. `TwoReplicasOfOneCabinetCommitNothing` now moves its nodes by their settings, since a record no longer decides.

**Cost.** A few bytes in each acknowledgement. If only the two neighbors can store frames, the publisher waits without an `overloaded` error.

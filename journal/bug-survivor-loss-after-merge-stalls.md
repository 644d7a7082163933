# After a merge, the loss of one survivor stalls the channel, although the third replica is back

**What a user sees.** In a cluster of three cabinets, one node is down, and the other two run with the disks that they always had. Publishers get no acknowledgement, and joins get 503 `unavailable`. `channel show` reports `replica_empty` for the node that returned, and `no_quorum`, whose text says that "two intact disks continue by themselves after merge_timeout".

**Promise.** P23a: "With two intact disks, a channel resumes with every acknowledged frame". Liveness holds "while one node or cabinet is down", and returns by itself after a larger fault.

**Trigger.** A, B and C lose power. A and B return and merge, which excludes C. B fails. C returns with its disk. With three cabinets the window lasts for all of C's absence; with more, until C is replaced.

**Cause** (from reading). `update_merge` (`src/protocol/control/tail_merge.cc`) writes `replica_readmitted` only if *both* survivors vote, and returns before it considers another merge while `membership.survivors` is set. C drops its logs in `ReplicaService::advance_exclusion`, and `Reconciler::select_sources_after_restart` has no sources for it. Every commit since the merge needed A's acknowledgement, so A holds every acknowledged frame.

**Frequency.** 2 of 2 runs. Each waited 65 s with `merge_timeout=2s`.

**Control.** C returns before B fails: the same two nodes acknowledge all 60 frames.

**Release 0.3.0.** Has it too (one run).

**Rank.** 2.

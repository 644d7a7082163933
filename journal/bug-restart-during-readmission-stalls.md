# A restart of the excluded replica during its readmission stalled the channel

Found by a model that ran power losses under load, in the fix of [the stall after a survivor's loss](bug-survivor-loss-after-merge-stalls.md).

## How it showed

A and B merged. C returned, reported, and restarted before it learned of its readmission, while B failed. Two disks were intact, but publishers got no acknowledgement, and `channel show` reported `replica_empty` and `no_quorum`.

## Cause

One step both ended C's exclusion and named the process that could mark its disk as intact. That process was dead, and a controller names another one only during the exclusion. So C counted as a lost disk.

Reading showed a second route. Until C learns of the merge, it reports its old logs as intact and reconciling. A controller could readmit it or seal on that report, and C then dropped those logs.

## Fix

A controller first names the process, again after each restart, and readmits the node only once it reports an intact disk.
A replica reports its process token only while its own membership excludes it and its header is synced, and a controller ignores a report without a token.
The condition for an intact disk is the same: a controller has seen the process while its node could not vote.

Rejected: naming a new process after the readmission. The node may have voted by then, and lost that disk.

## Test

`SurvivorLossTest.ChannelResumesIfTheExcludedReplicaRestartsAfterItsReport` and `ReportThatPrecedesTheExclusionCausesNoStep` failed before the fix. `ReadmissionWaitsUntilTheExcludedReplicaIsDurablyIntact` covers the sync.
On real processes, the finder's script failed before the fix. It waits for `replica_readmitted`, which no longer precedes the restart. With a fixed delay instead, it passes with the restart 0.5, 1.3 and 1.6 s after the exclusion.

## Cost

A readmission takes one more etcd write, WAL sync and report, and always logs `excluded_replica_returned` first.

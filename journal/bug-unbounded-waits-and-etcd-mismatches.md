# Unbounded waits, and wrong assumptions about etcd

Found by a model that read the code (K17). None had been run.

## Cause

| Finding | Cause |
| --- | --- |
| A primary that survived `channel recover` kept its lease and cores | Its id named an archive without replicas, whose quorum delay is infinite |
| A node that reports but never uploads blocked even `accept-store` | The wait for uploads came before the waiver |
| Past the last era, verification stopped in silence | No event |
| A read could combine two etcd clusters, and a failover could select the other | `cluster_id` was not compared |
| The full read could exceed 64 MiB | No pages |

## Fix

In that order: transcoders of an archive are released; `accept-store` waits for uploads only 20 s after the controller's first read of the era; the controller logs `store_fenced`;
the client compares `cluster_id` within a read, and prefers its cluster in a failover; reads have pages of 2,048 keys at one revision.

## Test

`PrimaryStopsWhenRecoveryArchivesItsGeneration` and `AcceptsStoreAlthoughOneUploadNeverFinishes` failed before the fix. `ReadsEntriesOfSeveralPages` checks the pages in a real etcd, but is too small to fail without them.
The last era and the `cluster_id` comparisons have no test.

## Cost

None known.

## Left as it is

- A stale linearizable read is taken for a rollback. The controller then reads everything again, and starts an era only if a later read is also behind. An era loses nothing.
- A membership with inconsistent tails stays sealed until `channel recover`, which drops frames and so is the operator's decision.
- A controller repeats a read that takes over 8 s. That was not tried with 100,000 names.

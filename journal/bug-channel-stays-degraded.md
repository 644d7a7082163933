# A channel in full service stayed degraded

## Problem

In `vmesh-sim --seeds 5137`, `channel.degraded` with `no_primary` got no `channel.recovered`, although every rendition advanced.

**Wrong guess: the events of sessions that replace each other quickly get out of order.** The events were right. One replica really had no live lease, for the rest of the run.

The primary's node was paused while a session ended. A replica saw the lease expire off air, and `mark_off_air` ended it for good. The next session began 0.45 s after the pause, before the holder had released the lease, and a quorum went on renewing it.
So the lease depended on both other replicas, and the loss of either would have moved a healthy primary.

## Options

| Option | Assessment |
| --- | --- |
| Report `no_primary` only if the output stalls too | Hides the symptom, and leaves the lease without its third replica |
| The holder takes a new epoch when a replica keeps refusing | Another timer, and a fence write at each replica |
| **A renewal of the same epoch undoes `mark_off_air`** | Chosen. Any other expired lease can already be renewed. The holder's own release stays final |

The fence is unchanged, so the model, which has no leases, is too.

Test: `LeaseGrantorTest`.

## The zombie's seed 56

With `zombie_primary`, seed 56 has the same report, with and without this fix. Two standbys compete for epoch 2, and neither wins, but one replica has promised it. A correct primary then takes a new epoch.
The zombie ignores the promise, and continues with two replicas, so the channel really stays degraded. `ZombiePrimaryBreaksNoSafetyPromise` must therefore allow `P32 delay`.

# A merge with a rolled-back disk dropped acknowledged frames

Known from [the merge's entry](tail-merge.md), and reproduced by a model that checked clients' histories (`history/known_rolled_back_merge`). It is fixed if the third replica returns, and cannot be otherwise.

## How it showed

One replica lagged, one was lost, and the third started from a copy that was 7 s old. The session closed after 150 of 366 acknowledged frames, and a playlist that had reached segment 6 ended at 2.

## Cause

The survivors cannot tell a rollback from a power loss, yet they ended the old playlists as if they knew the end. An excluded replica that returned kept its data, but served none of it.

## Fix

An old playlist now answers 503 until its end is proven: by `channel end`, or by the excluded replica. That replica compares the commit indexes in its records with the merged tails, and a controller records the outcome.

| Outcome | Effect |
| --- | --- |
| It proves no further commit | The old playlists end where the survivors left them |
| It does | Each node derives an *archive*: a channel of its own on the three former replicas, which starts from the excluded replica's logs, and whose broadcast has been ended |

The archive needs no new protocol. The reconciler copies its logs, the finalizer closes its session, the transcoders finish its last segment, and requests for the old names go to it.

| Rejected | Why |
| --- | --- |
| Fetches that carry the name, to the stopped replica | They serve finished segments, but not the frames of the last one |
| An archive on the excluded replica alone | Its last segment would be listed with one copy |
| An archive whenever that replica has further frames | Without a rollback they were never acknowledged, and the broadcaster may have sent them again |

## What remains

- If the third replica never returns, no disk has the frames, so the script still fails on its frame count.
- Frames of the interrupted segment that a survivor holds are listed under both names.
- The excluded replica cannot prove the commit of its very last records. If a rollback lost only those, they get no archive. Nor does a rendition whose log is behind the merged one there.
- The archive starts only once all three former replicas are up. Until then it serves finished segments, but no playlist. `channel recover` ends it early.

## Test

`MergeTest.OldPlaylistEndsOnlyOnceTheExcludedReplicaHasProvenItsEnd`, `OldPlaylistDoesNotGoBackwardsBeforeTheRenditionResumes`, `ExcludedReplicaServesEveryFrameThatARollbackLostUnderTheOldName`
and `PartMergeTest.ExcludedReplicaServesThePartsThatARollbackLost` failed before the fix. The simulator no longer exempts any reload after a rollback, and requires every acknowledged frame in an archive.
On real processes with H.264, once with parts and once without, the old playlists ended with the interrupted segment, and ffprobe decoded 396 pictures from both renditions, also after a restart of all nodes.

## Cost

After an ordinary merge, with no rollback, the old playlists also answer 503 until the third replica returns with its disk. If it never does, players must join again, and cannot rewind past the merge.
The segments stay fetchable. One that was proven just before the power failed may then never appear in a playlist.

**That was a new miss of P7.** Seed 17 of `--second-failure` showed it. Reloading the old playlists before the final check made it pass; a model that reviewed that change rejected it as weaker, and it was undone. Three of 600 further seeds failed with `P7 delay`:
2139, 2306, and 3074 with `--low-latency`. In each, the power failed within about 100 ms of a segment's commit. In the first two, the outcome was recorded, and the retention of 8 or 15 s probably ended before the reload.
The third had two merges.

[That miss is fixed](bug-merge-leaves-segment-unlisted.md), in another way.

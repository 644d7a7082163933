# Continuing on two unproven disks

## The problem

After a power loss no disk is provably current. With one cabinet not returning, 3 of 6 channels stalled for good in an
outside run, and `channel recover` then lost 10 to 50 acknowledged frames in 4 of 4 runs: it kept only finished segments.

## Options

| Option | Why not |
| --- | --- |
| Trust the two disks | If one was rolled back, it and the lost replica committed segments whose URLs then get a second body |
| A new channel generation, seeded with the remaining frames | The first frames of the segment in progress are already trimmed, and exist only as chunks. Records would have to cross channel ids, and the old segments would keep two copies |
| The survivors rewrite their uncertain suffix under a new name | The first rewritten record truncates the only copy of the others, so a power loss in between loses frames |
| One extra record that renames the records before it | A replica that copies in batches can apply those before it has the record |
| **Seal, report, and record the decision in the configuration** | Chosen. etcd's compare-and-swap makes it the only decision, no log is rewritten, and the merge is the existing reconciler with a set of two |

The name of a record's output is a pure function of the record and `ChannelConfig.merges`. The segment in progress keeps its chunks
and its encoder state, so `source.2` chains from the last segment of `source`. `channel recover` seals at once if two disks
are intact, and otherwise starts a generation as before. The lost replica stays in the set by name, so the ordinary
replacement follows, and no other code meets a set of two. Only what it stored before the merge is void.

## Which segments keep their name

My first plan renamed everything after the merged tail. That is unsafe. Replica B can hold the last chunk of a deposed primary, while A and C
commit another version and A is then rolled back. From A's and B's disks this cannot be told from B and C having committed
B's version while A lagged. So a segment keeps its name only with a proof:

1. a survivor's commit index, or a segment file, since a restart forgets the commit index; or
2. both survivors hold it, and both have promised exactly its epoch.

Without the second rule, a power loss in the few milliseconds between a commit and the file's sync would rename a listed segment. With
it, one survivor must also lack the record. Such a segment moves to the new name. Its old URL and playlist answer 503 for good, because
404 or an earlier `EXT-X-ENDLIST` could contradict what a viewer saw. Closing that window would put a second sync before every listing.

Writing the model showed a hole in rule 2, which a search confirms: a rolled-back replica that copies a record before it has its peers' promises
makes the record look accepted. The code requested copies only afterwards, but accepted a delayed reply at any time. It no longer does.

An outside run with three faults showed what remains. One replica lagged by 5 s, a second was lost, and the third was restored from a 7 s older copy. Neither
survivor knew of segments 5 and 6, so the old playlist went from [1,7) to [0,5) and ended. Answering 503 whenever a disk is unproven was rejected: a merge
happens only then, so no old playlist would ever end, and every player would wait on 503 after an ordinary power loss, to be right in a case with one intact disk.
The survivors hold no evidence that tells the two cases apart.

## What a second reviewer could and could not close

**P8 after a rollback.** Take two histories. In the first, all power fails at time t, and C never returns. In the second, B is cut off at t, A and C list k more segments, all power
fails, A is restored to its image of t, and C never returns. Both disks are equal in the two, and so is etcd, which is not on the media path. So the old playlist's URL gets the same
answer. If that is a playlist that never goes backwards for any k, it must skip beyond every possible number.

| Answer | First history | Second history |
| --- | --- | --- |
| 503 for good | No playlist ever ends, against design section 4 | P8 holds |
| An empty, ended playlist at a number far ahead | A gap, against section 4 and P4 | P8 holds |
| The survivors' last window, ended | Right | Goes backwards |

No design that keeps to section 4 is right in both, unless the request tells them apart. Two kinds of request do, and both were answered wrongly:

- A blocking reload beyond the merged end shows that the viewer saw more. It now gets 503.
- A segment of an old name beyond that end got 404, which the survivors cannot know. It now gets 503, as the contract asks of a node that cannot tell.

The simulator had skipped every check of such a rendition except P5. It now applies P3's 404 and 410 rules, and P8 for blocking reloads. Only a plain reload can still go backwards,
and only after two replicas have lost synced data.

**P3 for a segment without proof.** A holds a segment that B lacks, and C is lost. Either C learned of the commit and listed it just before the power failed, or A's copy is a deposed
primary's, B was rolled back, and B and C listed another version. Serving A's bytes breaks P5 in the second case, which `merge_keeps_names` shows; refusing breaks P3 in the first.

| Option | Cost |
| --- | --- |
| List only after two replicas have synced the *commit*, or all three the record | A second sync and one more trip, about 15 ms on the reference network, for every segment during a cabinet loss, and so for the main number. Design section 5 lists after one round. Not built |
| Put the epoch into each segment URI, so that the request proves which version was listed | None in time, but the contract fixes `N.seg`, and a request without the query stays undecidable |
| **503, and the same frames under the new name** | Kept. It needs a cabinet's permanent loss, a second replica's power loss within milliseconds of a commit, and a third that lacks the record |

## Names and epochs

The lost history may have used `720p.2` after a pause, and any nearby epoch. A merge therefore adds 1,000 to the generation of a
transcoded rendition, and 1,000,000 to the epoch. The source never pauses, so it becomes `source.2`. A jump of the segment numbers would also
have been safe, but the contract says that they continue.

If a rendition has consumed frames that neither survivor holds, a rollback is proven, and only one disk is intact. The channel stays sealed
until the third replica returns or an operator recovers it.

## What the simulator found

| Failure | Cause |
| --- | --- |
| 404 for a listed segment of `high.1001` | The returning node had the old configuration, fetched its own void segment of that number, and took the other name for a proof. A newer name now needs a read barrier |
| No third copy for 600 s, in 1% of the seeds | The excluded replica kept unmerged frames, and its node was the only spare of three. Nobody can tell whether those frames were acknowledged, so this stays, and the profile waits for the expiry |
| A delay that never ends, in 1 of 300 seeds | The cabinet returned just before the merge, so the session continued with a backlog above the 60 s that the pacer let it make up. That is now 120 s |

## Evidence

- The model is safe in 32.8 million states, with two writers before the merge, one after it, and a rollback of any replica. ctest runs the 15.1 million
  in which only one survivor restarts. Six safeguards each have a counterexample.
- With the defect `merge_keeps_names`, 4 of 100 `--second-failure` seeds give a segment two bodies.
- `vmesh-sim --second-failure --seeds 1..3000` has no violation. Of 2,452 seals, 2,211 ended in a merge and 120 in the third replica's return. The
  profile allows a channel to stay sealed only after a rollback.
- On loopback, on a shared machine, with six cabinets and default settings, in one run: after a power loss of all cabinets with one not returning,
  `source.2` was listed after 67.9 s, and the session closed at its last acknowledged frame.

## The faults that leave a listed segment at 503

Two intact disks suffice, so this is a miss of P3. P23's frames are kept, under the new name. By `get_saved_end`, it needs all of these:

1. A and C sync a segment's last record, and the segment is listed. B has not synced that record.
2. C is lost for 60 s, and A or B loses power before B copies the record.
3. A has no proof of the commit: it never learned of it, or it lost power before it synced the segment.

No replica has to lag: C's loss and B's power loss within about one round trip of the commit are enough.
If B never restarted and has promised no later epoch, A's version appears to be the only possible one, which would be a third proof. It was not built or modelled:
it does not cover B's power loss, and it fails if A was rolled back twice. Only the second sync closes every case.

## Parts of the interrupted segment

A merge renames the segment in progress, so on a low-latency channel its listed parts answered 503 for good. But the new name continues the same chunks, and so has the same parts.
The survivors now report their position in parts, the two proofs above apply to it, and a request for a proven part resolves to the new name. The proofs concern records, so the model is unchanged.
The position comes from an assembler that runs to the tail, because `Checkpoint.parts` also counts parts without bytes, which get no index.

With only that change, 18 of 500 `--second-failure --low-latency` seeds left a listed part at 503. In each, one survivor had been cut off. In the eight that I read, the other then lost power, and with it the commit index.
In seeds 30001 to 31000, 1,909 such parts were served and 205 refused; that profile cuts off a survivor in 30% of its power losses.

| Option for those | Why not |
| --- | --- |
| Serve the only copy | A second body after a rollback, as for segments |
| Store the commit index with the next record | Free, but the last listed part is often not followed by a record yet |
| Sync the commit index of each part | Three more syncs a second per rendition, and the window of a few milliseconds remains |

With `merge_keeps_names`, none of 400 such seeds gave a part a second body, so only `PartMergeTest` guards the proof for parts.

Seeds 20125 and 21355 then broke P8. A returning node received the merged live edge before the merged configuration, and so did not know that it must refuse a blocking reload beyond the end. It also gave 404 for renamed segments.
A node now answers nothing from a live edge of a merge that it does not know.

## The timeout restarted with the controller

Seeds 1292 and 7146 did not resume within 120 s. Each controller timed `merge_timeout` from its first read of the lost node's record, so the restart of a channel's owner began the 60 s again.
In 1292 that delayed a second merge, which a survivor's power loss during the joint phase had made necessary.

| Option | Why not |
| --- | --- |
| A wall-clock time in the record | A clock step would rename renditions early, and the time without any controller would count |
| The duration in controllers' summaries | Lost when all restart, and sent twice a second for every down node |
| One write when the timeout has passed | A restart before then still loses up to 60 s |
| **The duration in the record, four times per timeout** | Chosen. A restart of all controllers loses up to 15 s. It costs four directory updates per lost node |

Keeping `survivors` through the joint phase would spare 1292 its second merge, but needs a model with both a merge and a replacement. It was not built.

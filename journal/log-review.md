# Review of the log, transcoder and ingest state machines

The state machines had no unit tests. Someone who did not write them read them against the design, wrote a test for each
suspected defect, and saw that test fail before the fix.

## Harness

`tests/support/scripted_cluster.h` runs real `NodeCore` objects with an in-memory disk and encoder, a message filter, manual
syncs and crashes. Testing each class alone would have needed mock replicas, and the two stalls below arise only between
classes. A test takes milliseconds. The encoder emits the number of earlier frames according to its checkpoint, so one
string comparison shows a repeated or missing frame after a takeover.

Wrong guess: two ingest tests failed with `bad_message`. The harness kept sending frames after `CloseIngest`.

## Stalls that never healed

| Defect | Found by | Fix |
| --- | --- | --- |
| A resuming rendition stays marked as paused until it has caught up, and replicas exempt a paused rendition from `progress_timeout`. An encoder that hung or failed during the backfill kept the lease forever. | Reading | The primary applies the timeout itself, and releases the lease. Clearing the mark instead would offer viewers a rendition that has no new segments. |
| A primary that took over a paused rendition assumed 30 fps, and reads no frame while paused. At 10 fps it computed three times the real cost, and never resumed. | The backfill test, unexpectedly | The checkpoint carries the frame rate. Deriving it from the frame count and duration came first, but failed exactly at a segment boundary, where both are 0. |

## Wrong error code

With full disks the broadcaster got `unavailable` instead of `overloaded`: the reply to each probe cleared the writer's
record that the replica was full. The full-disk test found it. That reply now leaves the record unchanged.

## Malformed peer messages

No correct peer sends these. All were found by reading.

| Message | Effect before the fix |
| --- | --- |
| Frame record with `fps` 0 | SIGFPE in the primary |
| Configuration with more renditions for a known channel | SIGSEGV at the next message for the added log |
| Status from a node that is no replica | Its retention floor deleted saved segments |
| Lease request with token 0 | Matched the "unknown" holder token, and preempted a live lease |
| Record with a lower epoch than its predecessor | Accepted, which broke the order that `RecordLog` searches by |

Peers remain trusted: a member's well-formed but false status or record is believed, and so is a controller's configuration.

## Fuzzing

`./run fuzz [SECONDS]` runs the six targets of `tests/fuzz/targets.cc`. Random bytes do not pass the checksums of the peer
and file formats, so `peer_message` and `replay` start behind them, in a running three-node cluster. Seeds are that cluster's
own messages and log entries. `fuzz_test` applies 200 seeded one-byte mutations to each target in every build.

The first run, of 60 s per target on an overloaded machine, found no crash, but is weak evidence. Only the targets and
14 source files had coverage instrumentation and sanitizers. Inputs executed: `file` 169,514, `http` 125,606,
`peer_framing` 112,821, `replay` 4,088, `peer_message` 3,651, `ingest` 160.

## Later findings

- **A failed open deleted a segment.** Every load error counted as damage, so at the descriptor limit the scrubber would delete 25 intact
  files a second. It was found by reading. Forgetting the key but keeping the file would leak it, and hide an only copy until a restart. Now only ENOENT,
  EIO and a failed checksum delete; other errors fail the read.
- **A partial GOP was listed after 16.5 s.** The log fits TCP delivering a cut-off ingest node's last frames 6.5 s late, which restarted the 10 s
  timeout. Ignoring every frame that arrives without a live lease would let a replica that was itself cut off end a resumable session. So a peer
  must also have reported a vacant lease without that frame.
- **Channel creation sometimes took 100 ms longer.** A reconcile request to a replica that had not yet learned the channel waited for its retry. It is now
  repeated when that peer's request arrives. The maxima of 30 creations, in three alternating runs on a busy machine, fell from 218, 209 and 236 ms to 113, 125
  and 119. The two builds also differed by other commits.

## A session that ended early

A replica ignores frames beyond a peer's tail when it times a session, since a partition may have delayed them. Reading the code
suggested a hole, and a scripted test confirmed it. A replica returns from 12 s of isolation just after the ingest node has failed, and one
peer has a frame more than the other. The copy ends beyond the shorter tail, so all of it counted as delayed, and the replica
closed a resumable session at once. Frames now count as delayed only if the replica already had the peer's tail.

## Checkpoints at a handover

The audit missed a checkpoint at some drains. The release is a datagram, so the successor's grant can overtake the last checkpoint, which a
primary ignores. The successor now stores and logs the checkpoint in its grant. A standby that has not yet learned of its role also
ignores a checkpoint, so the primary repeats it until each standby answers.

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

# Checking P28 to P34 from recorded traffic

The [last check](promise-check-two-cores.md) had no client for P29 or P31 to P34, and tried P30 by one directed case. A model that wrote none of the product's code listed what checks each, and extended `tests/bugs/history/`.

| Promise | What clients can see, and what checks it | Not checked from recorded traffic |
| --- | --- | --- |
| P28 | `vmesh-bench check` reads `fan_in_peak` from the nodes' logs. Viewers' load on the log core shows as P13 and P18 | Any run of 128 nodes or fewer passes trivially |
| P29 | `vmesh-bench check`, in `overload_priority`, or `overload_encoder_cpu` with priorities | Inversions shorter than 8 s; the order of refused joins |
| P30 | `--zones`: replicas in three zones at the start and the end; two zones sync before a listing; P9 and P13 through a zone's fault | A zone's permanent loss, which `tenth_next_target` has |
| P31 | `--backend`: no media whose last frame was sent after a confirmed revocation, key deletion, suspension or signing is served, at any node. A healthy node refuses everything after 5 s, and never a valid session. Two ordinary channels are signed, so the other rules hold through sessions | Expired tokens; a proxy; clips |
| P32 | One start and one end per session, in order, with stable ids, by polling at changing controllers and at a webhook that fails. Each cue once, at one segment, in every rendition | A restore of etcd; SCTE-35 and metadata, which need H.264; whether a degradation is true |
| P33 | Two recorders that are killed at random. Every listed segment is recorded once, with the bytes that viewers got | S3; an absence beyond the retention |
| P34 | `--upgrade`: all other rules while cabinets change `max_protocol_level`, with one rollback. No cue and no finalization before the last one | **Two different programs.** Both levels are this build, so this tests the gating, and no wire format |

## Choices

- **P28 and P29 stay in `vmesh-bench`.** It has both rules, each with a test. A history's cluster has about ten nodes and no overload, so copies of them there could never fail. No metric has the fan-in of one channel.
- **Suspensions have a channel of their own.** On an ordinary one, every rule about delays would need an exception.
- **P31 uses the send time of the last frame, without the promise's 5 s.** The guarantees promise that much, and the client knows that time exactly.
- **Updates use `If-Match`.** Otherwise a request that timed out at a paused controller could make the channel public later, and the checker would blame the product.

## Trial runs

Build 28afedab, on two cores of a saturated host, so the deadlines mean little. The last three had a 30 ms round trip and 1% loss.

| Seed | Options | Faults | Requests | Violations |
| --- | --- | --- | --- | --- |
| 1 | `--mode none --backend`, zones, 60 s | 0 | 17,294 | One of P13, below |
| 1 | `--mode multiple --upgrade`, zones, 120 s; the upgrade did not finish | 36 | 29,296 | None of the product |
| 2 | `--mode single --upgrade`, zones, 150 s | 17 | 31,801 | 0 |
| 3 | `--mode multiple --backend --delete`, 110 s, with four merges | 23 | 36,807 | Two of an older rule, below |

`test_checker.py` rejected all 44 alterations of the first history, of which 25 are new.

**P13 was missed without a fault.** A publisher paused two frames into a batch, and its acknowledgement took 1.002 s. The batch left at its deadline of 550 ms, and the replicas were then allowed 450 ms more for their reply.

**The rule that a replaced name's playlist ends is stricter than P23a,** which lets it answer 503 until the third replica has returned. Two requests got that, 0.7 s after the replica's start. The rule is unchanged, so `--faults merge` can fail it.

**Errors of the check.** `finalize-upgrade` succeeds, and changes nothing, while every process is at level 1; the checker took that for an early finalization. In the first run, two of three clients of the paid channel exited on a part that arrived before its frames were indexed.

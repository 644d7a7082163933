# What the reference viewer can verify

`vmesh watch` should detect a wrong byte with nothing but the viewer API. Encoding a segment again needs the broadcaster's
payloads and the rendition's bitrate, and the viewer is told neither.

| Input | Option | Result |
| --- | --- | --- |
| Payloads | Generate them from the session id | Works only with `vmesh publish`; the test broadcasters send random payloads |
| | Read them from the source rendition | Chosen. Works with any broadcaster, and checks that renditions are aligned. Costs one source download per watched rendition |
| Bitrate | `BANDWIDTH` in the join | HLS defines it as a peak, not the encoder's target |
| | The admin API | A viewer has no such access |
| | Derive it from the segment | Chosen. Each frame adds size minus budget to the rate debt, so the budget is (total size - debt change) / frames |

Two things remain unchecked by `watch`: that the budget is the configured one, and that the source holds what was sent. The demo
checks the second, and the cluster tests check both, since they know the ladder and the payloads.

`tests/cluster/test_watch.py` checks the checker: a mock node serves a flipped bit, a valid segment of another chain, a missing
segment and a shrinking playlist, and each must fail with its own code.

## The demo without enough CPU

A rendition that pauses for over 8 s returns under a new name, which the viewer does not follow, so the demo waited out its 60 s
timeout. Failing at the first pause would be wrong: a short one is backfilled, and the demo then passes. So it warns at a pause, and
fails at the new name. Limited to 0.9 and 1.3 cores on a busy machine, it ended with `cpu_overload` after 16 and 15 s. It also failed
on two cores that other processes shared. Two idle cores were not tried.

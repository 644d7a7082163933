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

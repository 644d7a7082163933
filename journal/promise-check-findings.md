# Findings of the promise check at 97dedd3a

`tests/bugs/history/run_seeds.sh` ran seeds 4100 to 4107 at once, at a 30 ms round trip and 1% loss. The host had as little as 11% idle CPU, so missed deadlines and `overloaded` answers were expected.
This entry examines the findings of four seeds that could have been lost data or wrong answers. None showed either, and the product is unchanged. Times are seconds since the start of a run.

## Six acknowledged frames in no segment (4104, B5 and P26): the generator's error

The session was a whole broadcast of `ch4`, from 34.8 to 35.1, under the names `source.1000000001` and so on. All three replicas logged `segment_saved` for its one segment, in all four renditions, by 35.19.
All 10 joins until 39.9 got 503 `overloaded`, and the next one offered the following broadcast. The channel was deleted at 118, and the first request for those names came at 349.9, in the final sweep.
So the segment was saved, but the history cannot show that it was servable.

| Option | Result |
| --- | --- |
| Excuse every session of a channel that is later deleted | Rejected: it removes B5 from most sessions of such a channel |
| Accept `segment_saved` as evidence | Rejected: B5 is about what clients get |
| When a join skips names, fetch their rewind playlists | Chosen. The rule is unchanged, so it still rejects the recorded history |

## Segments first listed 300 s late (4100, P7): the checker's error

No client requested `ch5/source.2` or `ch4/source.3` before the final sweep, where the first requests got the segments.
Of the 32 joins of `ch5` during that broadcast, 29 got 503 and 3 no answer. The broadcast of `ch4` lasted under a second, between two successful joins.

The deadline is now skipped if no client had requested the name by then, and no join in that time offered an earlier name. P15 still reports the refused joins, and B5 still requires the frames.

## `operator_ended` after an echoed `END` (4100, P32): the checker's error

`channel end` ran from 180.27 to 181.10, and the session, which had no frame, from 180.40 to 180.43. The two ends were concurrent, and the node applies a pending `channel end` first.
The echo promises that the frames are acknowledged and the session has ended, and names no cause. The checker now accepts `operator_ended` if such a command overlaps the session.

## A wait of 6.8 s during a removal (4100, P9): a missed deadline

The playlist was not late: the reload took 0.29 s. The viewer sent it late, because its request for `ch0/source/15.seg` had timed out after 4.5 s.
Two replicas had saved that segment, of about 190 kB, by 46.77. It reached the caches of three other cabinets between 50.45 and 52.54, and the third replica was behind as well.
The logs do not show why these transfers were slow. The host was saturated, and the cabinet's removal ran until 47.5. This remains a violation in the report, and has no script because nothing reproduces it yet.

## Waits of 29.3 s (4102) and 19.3 s (4103), P9: not determined

Only the summaries were kept. In both, the viewer followed `720p`, the top transcoded rendition, and its last request took under 0.1 s. Both runs refused viewers as `overloaded` at that time, and neither has a late source segment or a missing frame then.
That fits a rendition that was shed, or refused by the viewer's node, but the summaries do not show this viewer's earlier responses.

# A page that was opened before the broadcast could keep a short buffer

`test_player_opened_early_has_each_variant_and_keeps_its_buffer_while_offline` failed in one of four full runs: the buffer never passed 5.5 s.

**Cause.** Such a page starts on three segments, so a new segment leaves it 6 to 8 s behind the edge, less whatever later segments are late by. It slowed down only below 5.5 s.
The buffer is 0.2 s shorter than that distance, and is displayed every 250 ms. Between 5.5 and about 6 s, the page thus stayed for good with little over 3 s buffered when a segment was due,
which [does not cover a failover](player-failover.md).

| Runs | Result |
| --- | --- |
| 20 unchanged, five at a time on three cores | No failure. The last buffer was 5.8 to 8.5 s |
| A seek to a distance of 5.62 or 5.75 s, on loaded cores, three each | No failure. Jitter soon crossed either threshold |
| A seek to 5.7 s, on eight cores | 2 of 3 stayed under 5.5 s for 45 s, at normal speed |
| The same three seeks after the fix | 9 of 9 slowed down, and passed |

**Wrong guess:** that load causes it. It needs steady arrivals. The failed run left no trace, so its cause is inferred from the same symptom.

**Fix.** The page slows down below 6.5 s. A later join starts at 8 s or more, and is unaffected. The test is unchanged.

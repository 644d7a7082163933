# video.js sometimes never started on a low-latency channel

Found by a flaky test: `test_stock_player_shows_parts_in_order_through_a_failover[video.js]` timed out waiting for playback, in about one run in eight on a busy machine.

**Seen.** The player stayed seeking at 8.6 s with 8.3 to 8.5987 s buffered, and fetched part `4.0` in a loop.

**Cause, inferred from those values and its requests.** video.js counts the open segment as a whole target duration, so it starts 2 s less the hold-back into that segment: 0.6 s. It fetches the independent first part, but places it where
the second begins. With parts of 0.3 s, as at 10 or 20 fps, the buffer then ends just before the position. A fast machine joins at another phase of the segment.

**Fix.** `PART-HOLD-BACK` is 1.45 s. The position of 0.55 s is inside the second part for every valid part duration, which a `static_assert` checks.

**Test.** That assertion fails for 1.4 s. Joining at random phases, 66 of 66 starts played after the fix. Before it, 15 of 16 hung; most of those were consecutive and at one position, so they are not independent.

**Cost.** Stock players are 50 ms further behind.

**Wrong guesses.** The new read barrier of late reloads was the first suspect, but the earlier build hung too. Twelve starts at a raised priority all played, which suggested mere starvation.

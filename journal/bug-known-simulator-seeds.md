# Simulator seeds moved a lease under a CPU quota, or recovered late

Known from sweeps of `vmesh-sim --cpu-quota`: seeds 9, 19 and 110 broke P18, and 120 broke P15. Five of seeds 1 to 150 failed.

| Cause | Fix |
| --- | --- |
| The processing delay omitted messages that were still in the inbox, so a primary lost its lease for `no_progress` | The oldest waiting message counts |
| A late protocol thread also acknowledges packets late, which looked like a `degraded_link` | The comparison of links allows for the processing delay |
| Subscriptions were repeated at the rate of the fastest source. They and their replies were half of a slow replica's messages, and its backlog outlasted the overload by 11 s | A repetition waits for twice that source's processing delay |
| A capacity that was measured while the protocol thread was late bound for 6 s | It binds for 2 s |
| A backfill that was paused again had shortened the backlog, so another 6 s of backfill followed (seed 98) | After 8 s since the first pause, a rendition on air returns under a new name |
| A second backfill could still begin within those 8 s. After [later changes](bug-pause-outlasts-saturation.md), seeds 98 and 156 of 1 to 280 failed that way | A backfill that a pause interrupts is not repeated (`InterruptedBackfillIsNotRepeated`). That costs a new name which a second backfill might have saved |

Nodes also [shed and batch](bug-known-cpu-saturation.md) now.

**Wrong guesses.** That `Writer::get_status` suspended the primaries: extending the holder's lease by the processing delay fixed no move, and was dropped. That seed 98 waited for the measured capacity.

**Test.** `tests/bugs/history/known_simulator_seeds.py`, in `regressions.txt`. Its seeds 561081 and `--maintenance` 539608 pass too, but their causes were not examined, and any change of timing alters a run.

**Margin.** The slowest recoveries take over 14 of the 15 s, with only 25% more CPU than the load needs. The overloads of 130 new seeds, 201 to 330, broke no promise, but others may.

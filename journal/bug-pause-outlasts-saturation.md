# After one saturation, a delay that is otherwise harmless keeps a rendition paused and broadcasts refused

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `history/pause_outlasts_saturation` shows it. It is not in CI: in one of four runs beside other tests, the throttled node logged no `cpu_saturated` within 30 s, which fails its setup and may be a bug of its own.

- **What a user sees:** a node is saturated for 1 to 3 s, and logs `cpu_saturation_ended`. 30 s later (55 s in a longer run), joins still omit 720p, and the node refuses new broadcasts with `overloaded`. Four other nodes are idle, and none takes the rendition. Both end only when the node's delay does.
- **Promise:** P15 (nothing is shed 15 s after overload). The log README describes the 100 ms condition, but as lasting 12 s and 60 s.
- **Trigger:** a node whose processing delay stays between 100 and 200 ms (stopped for 150 ms of every 250 ms) exceeds 200 ms for a few seconds.
- **Cause (by reading):** in `src/protocol/transcode/cpu_governor.cc`, `update_shedding` renews `saturation_time_` while a rendition is paused and the delay exceeds 100 ms, and `restore_load` resumes nothing under the same condition. The pause does not lower this delay, so the state sustains itself. `if (!may_resume) continue;` also skips `request_handover`, so an idle standby is not asked.
- **Frequency:** 3 of 5 at d53e7ce with this script, and a fourth resumed after 22 s. One sample below 100 ms ends the state. The host had a high steal time.
- **Control:** the same 150 ms stops without the saturation: 720p stays, and the broadcast is accepted (2 of 2).
- **0.3.0:** not run. The code is new in 9fdab2b.
- **Rank:** 3.

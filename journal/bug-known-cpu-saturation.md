# A cluster on a saturated core almost stops

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/history/known_cpu_saturation.py` shows it, as an expected failure.

- **Trigger:** 24 low-latency channels at 60 fps on six nodes that share one core.
- **Expected:** shedding or refusals keep acknowledgements and the lowest rendition at most 4 s late.
- **Got:** they were 33 and 27 s late, after about 30 s.
- **Cause:** not examined. `CpuGovernor::shed_load` (`src/protocol/transcode/cpu_governor.cc`) sheds only encoder load.
- **Runs:** 2 of 2.
- **Control:** no lag with 2 channels.

## An attempt that was not tested enough to include

The protocol threads took about 80% of the core. The attempt batched frames for up to 300 ms under a processing delay. After 3 s above 200 ms, a node refused joins and new broadcasts, and paused top renditions.

- With 24 channels, acknowledgements were at most 1.5 s late in two runs, against 17.7 s. One lease still moved in the last run.
- With 44 or 56 channels that start together, the cluster still collapsed, because all are admitted before any measurement. Ending the newest sessions was not tried.
- In `vmesh-sim --cpu-quota --seeds 1..150`, one seed failed (98, P15) instead of five. The processing delay omits the wait of messages that are still in the inbox; the `no_progress` moves ended once it counted them.
- **Wrong guess:** that the primaries were suspended by `Writer::get_status`. Changing that fixed none of those moves.

# A cluster on a saturated core almost stops

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. No fix has been tried yet. `tests/bugs/history/known_cpu_saturation.py` shows it, as an expected failure.

- **Trigger:** 24 low-latency channels at 60 fps on six nodes that share one core.
- **Expected:** shedding or refusals keep acknowledgements and the lowest rendition at most 4 s late.
- **Got:** they were 33 and 27 s late, after about 30 s.
- **Cause:** not examined. `CpuGovernor::shed_load` (`src/protocol/transcode/cpu_governor.cc`) sheds only encoder load.
- **Runs:** 2 of 2.
- **Control:** no lag with 2 channels.

# After one saturation, a delay that is otherwise harmless kept a rendition paused and broadcasts refused

**Fixed.** Found by a model that tested the latest fixes, with `tests/bugs/history/pause_outlasts_saturation.py`. The code was new in 9fdab2b, after 0.3.0.

- **How it showed:** a node was saturated for 1 to 3 s, and its processing delay then stayed between 100 and 200 ms. 30 s later, joins still omitted 720p, and the node refused new broadcasts (P15). That delay alone sheds nothing.
- **Cause:** `CpuGovernor` renewed the time of the saturation while a rendition was paused and the delay exceeded 100 ms, and resumed nothing under the same condition. The pause did not lower that delay, so the state sustained itself.
- **Fix:** the delay no longer renews that time, and postpones the resumption for at most 6 s.
- **A second bug:** in one of four runs, a node that was stopped for 300 ms of every 350 logged no `cpu_saturated`. By reading, its only tick in each period preceded the waiting messages, when the last wait had decayed to 185 ms.
  `SaturationDetector` now also sees the delay at each peer message, and counts the longest new wait of each 500 ms.
- **Tests:** `StopsSheddingUnderADelayBelowSaturation` and `DetectsWaitsThatDecayBeforeEachTick` failed before. The script passed three of three runs. It is not in CI, since a busy host can add a saturation, which fails its setup.
- **Cost:** a node whose own renditions saturate it resumes them after 6 s, and pauses them again. Each peer message reads the processing delay once more.

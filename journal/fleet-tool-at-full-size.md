# Preparing vmesh-bench for 252 hosts

A run at full size costs a fifth of the remaining budget of hosts, so each size that grows was computed or tried first, from the runs in [tenth-size.md](tenth-size.md).

| Risk | Finding | Change |
| --- | --- | --- |
| The run's end | 235,000 connections closed and 300 broadcasts ended in one instant. The last segments were over 1% of all samples, so they *were* the run's p99 (828 ms, against 290 to 550 in every earlier window), and gave all 412 violations | `ending_s`: viewers leave over 16 s, and then broadcasts end over 8 s. Every check still covers that time |
| A loss of an empty cabinet | The second loss drew the cabinet of the first, whose primaries had moved | `avoids_earlier_targets` |
| The checker at 12,000 renditions | Ten renamed copies of the collapsed run: 13 million records, 6.3 GB, and 376 s under the profiler. That is 11 times the time of one copy, so nothing is quadratic. The checks were 54% of it | They run in six forked processes. The whole check then takes 175 s, without the profiler, at idle priority on a busy machine |
| A server's result: 273 KiB each, if 240 are fetched at once | 83 KiB at a tenth, and 128 in its collapse. A host sees about twice the renditions at full size, and the continued run lasts 1.8 times as long: about 300 KiB in a collapse | Checkpoint events lose their time (10 of 83 KiB), lease requests outside faults are dropped, fan-in keeps its peaks, and a second with many kinds of failure keeps one of each |
| A generator's result: 5.3 MiB each | 1.1 MiB for 150 channels and 165 s, mostly hashes. So 3.3 MiB for 250 channels and 294 s | None |
| Start of the generators | A plan has 2.3 MB. Writing ten takes 0.5 s, and reading one 0.1 s, of the 5.3 s before the start | None |
| Descriptors and ports | 4,930 viewers per process, as at a tenth; the continued run starts two processes per server | None |
| The generator's CPU | 6% of the servers' cores, with a flat profile, half of it in the kernel's loopback path | None. Batching its wakeups would also batch the nodes' requests, and flatter them |

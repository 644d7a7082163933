# The simulator never ended a broadcast or deleted a channel

Many bugs of 0.3.0 escaped through this gap. `vmesh-sim --channel-lifecycle` now sends `channel end` at random among the `chaos` faults, requires every listed name to end or expire, and then deletes each channel during a fault.

700 seeds, 200 of them with parts, found no bug in the system. Every failure was the checker's:

- Probes skipped a broadcast that began and ended between two of their joins, and never left a playlist that answered 410.
- The auditor read the renditions of a tombstone.
- A first broadcast without a frame makes segment 0 belong to `source.2`, whose initial state is still that of `source`.
- With a retention of 8 s and clocks at four times real time, a playlist expired before any client could reach a quorum.

Recovery from one disk, and RTMP and SRT sessions, are still not simulated.

# A reload for a part that the viewer had seen went backwards at a lagging node

Found by a model that tested the latest fixes; 0.3.0 has it too. After a playlist that ended at part 3.3 at one node, `?_HLS_msn=3&_HLS_part=0` at another got one that ended at part 3.0 (P8, P27).

**Cause.** The second node had been cut off for a second, so the reload blocked there. A reload that had blocked passed no read barrier, and the first of the delayed notices answered it.

**Fix.** Every reload of an open playlist passes a barrier that started after its arrival. One that blocks starts it at once, so it is normally confirmed before the segment exists.
That early barrier is sent once. Repeating it would send every watching edge past its relays to the replicas in each failover. It is pursued only once the target is listed.

**Rejected.** A barrier after the target is listed would add a round trip to the delay of every segment and part.

**Tests.** `history/lagging_node_reload_goes_backwards` failed before the fix. In CI: `ReadBarrierTest.BlockedReload*`.
`ChunkPushTest` sent its reload at the instant of the save, and so would have timed the barrier. It now sends it 20 ms earlier, with the same limits.

**Cost.** Blocking viewers now cause barriers, at most one per rendition and node every 20 ms. A reload that arrives less than a round trip before its target waits for the rest of it.

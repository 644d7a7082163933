# A cluster on a saturated core almost stops

**Partly fixed.** Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/history/known_cpu_saturation.py` showed the rest until [the overload manager](overload-manager.md#what-failed-or-is-open). It has since held in three runs of three, with delays of 1.0 to 1.6 s, and runs before a release.

**How it showed.** With 24 low-latency channels at 60 fps on six nodes that share one core, acknowledgements and the lowest rendition were 33 and 27 s late after 30 s. Nothing was refused.

**Cause.** The protocol threads took 70 to 80% of the core, and nothing reacted to their backlog: `CpuGovernor` measured only encoders, and `CpuLimiter` only viewers.
The commit timeout then disconnected publishers, and their reconnections and repeated subscriptions added load.

**Fix.** See [CPU overload](../src/protocol/transcode/README.md#shedding). Frames are batched, the inbox gets longer time slices, and the commit timeout omits the processing delay.
A saturated node pauses top renditions, and refuses joins and new broadcasts.

Runs on a core with 32 to 44% steal time, which carried about 16 such channels:

| Load | Result |
| --- | --- |
| 24 channels at once, without batches, time slices and the commit timeout | The median acknowledgement was 26 s late after 28 s, and 10 sessions timed out |
| 24 channels at once, three runs | The median was 1 to 3 s late, and the worst 2 to 14 s. No session timed out, and no transcoder moved. In the run that then got four cores, every top rendition was back within 15 s |
| The script, three runs with the final code | The worst delay was 12, 30 and 34 s. In the first two, 1 and 11 of 24 publishers were over 4 s late, and none and one timed out. Before the fix, at least 14 were over 30 s late |
| One more channel each second | `overloaded` from the 17th on, with acknowledgements under 1 s late for 10 s. Eight of the retrying publishers were still admitted, four of them together, and the worst was then 9 s late. No transcoder moved |

**Still open.** Broadcasts that start together are all admitted, before any measurement. So are refused ones that retry together, once a quorum has no paused rendition. If their sources and lowest renditions alone exceed the CPU, playlists lag or answer 503, and some leases move.
A publisher that disconnects then may fail to resume within its 10 s.
Only ending sessions would help then. That was not tried: their publishers resume, and a resumed session must not be refused. The profile is flat, so there is no single cost to remove.

**Failed attempts.**

- Refusing broadcasts only after 3 s above 200 ms admitted 27 channels: batches and pauses kept the delay lower until nothing was left to shed. Paused renditions now refuse them too.
- Refusing a join before asking other nodes was dropped, since one saturated node would have turned away viewers that others could serve.
- A read window of up to 256 records under a processing delay, instead of 64, left the lowest renditions up to 19 s late, against 17 s. A trace showed that they wait for the encoder, not for frames.
- Resuming no rendition for 60 s after a saturation changed nothing measurable in four runs against four.

**Where the time goes.** With 24 channels, the protocol threads take 63% of the core, the write-ahead logs 7%, and the encoders 27%. In the runs on a fast host, acknowledgements were at most 1 s late, and the lowest renditions up to 13 s.
One node held 11 of them, and its encoder thread has a low priority, so it got less than they need. Minutes later, the same build acknowledged 7 to 29 s late.

**A lead that was not reproduced.** A primary once kept its lease for 50 s without a commit on saturated cores. By reading, `PrimarySupervisor` allows that only while the rendition is paused, or its input does not advance, or the replica stores nothing.
Otherwise the processing delay extends `progress_timeout` by at most 12 s.

**Tests.** `tests/transcode/cpu_saturation_test.cc`. Six cluster tests at a time on four cores with 40% steal time caused no saturation.

**Cost.** Above a processing delay of 100 ms, acknowledgements and parts are up to 300 ms later. A publisher's failure to commit is noticed later by that delay.

**Not examined again.** `cpu_overload` missed its delay limit (505 to 755 ms against 500), and `small_disks` at 0.15 cores and `cluster_power_loss` on three cores stalled. They need a host without steal time.

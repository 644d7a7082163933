# On a starved machine, a watched rendition paused before unwatched ones

`test_unwatched_channels_lose_their_top_rendition_and_regain_it` failed now and then: `watched` was among the paused channels.

**Causes.** The first two come from reading the log of one failure, and each is shown by a scripted test.

1. A primary assumes 30 frames/s until its first frame, and was exempt from shedding for only 250 ms. A later first frame doubled its load.
2. A handover request consumes the standby's offer. If the reply took longer than one sample of 250 ms, the primary found no offer, and paused the rendition.
3. An encoder in `timer` mode lost each late wake-up, and had at most three jobs however long their results waited. The node measured that as 40% of its configured capacity.

**Fix.** A rendition has no load before its first frame. A pause waits up to one lease duration per standby for the reply. Timer jobs make up for up to 200 ms of late wake-ups, and an encoder gets
further jobs for the time of the processing delay.

**Tests.** `CpuOverloadTest.PrimaryWithoutAFrameAssumesNoLoad` and `CpuOverloadTest.PauseWaitsBrieflyForTheReplyToAHandoverRequest`. The third cause has no test of its own.

**Not fixed.** With eight copies of the test and 14 busy loops on two cores, leases expire and the test fails, before and after. With up to 36 busy loops on four cores it passed, also before.

**Cost.** If a standby that has just offered cores is silent, a pause begins 660 ms later.

# The dashboard counted false failovers, and hid a missing replica

It was found by a model that tested the dashboard in Chromium. Each later broadcast and each drain counted as a failover. A channel with an unreachable replica had a green row.

**Cause.** `Model::add_primaries` counted every rise of an epoch. The snapshot omitted the number of active replicas.

**Fix.** Only `lease_expired`, `no_progress`, `degraded_link` and `preempted` count. A channel with fewer than three active replicas has a warning, and precedes others of its state.

**Test.** `DashboardModelTest.CountsNeitherLaterBroadcastsNorHandoversAsFailovers` and `ReportsTheActiveReplicas`, seen failing before the fix.

**Cost.** Handovers appear only in a channel's details.

**Not attempted.** A killed RTMP encoder still reads "broadcaster ended", since `Translator::finish_input` sends the same `END` as an unpublish. A lost quorum and `rotate-key` read "broadcaster gone". Both need new values of `SessionEnd.Cause`. Healthy nodes showing as down for 1 s after the controllers return was not examined.

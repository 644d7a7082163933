# After one node's 8 s outage, a rendition stayed paused while that node was idle

Found by a model that tested the running system.

**How it showed.** At about 55% of the cluster's cores, with every node ready, joins still omitted 720p 50 s after the node's return. It depends on placement: 2 of 4 runs.

**Cause.** No other node had room for the lost node's rendition, so it paused, and `rebuild_candidates` replaced the lost node among its three candidates.
`CpuGovernor::restore_load` can hand over only to a candidate, and no controller gave a paused rendition one with room.

**Fix.** `replace_full_standby` replaces a standby of a paused rendition if, by the load model, neither has the cores that its primary asks for, and another node does.
The rendition returned 1 to 7 s after the node's suppression ended.

**Tests.** `PlacementTest.GivesPausedRenditionAStandbyWithSpareCores`. `tests/bugs/history/paused_beside_idle_node.py` passed 4 of 4 runs with spare CPU.
With three such clusters on four cores and 40% steal time it failed 6 of 6. In the run whose log was read, the rendition had returned, and a lease that was lost
later paused another for 11 s. The script samples one instant, so it is not in CI.

**Cost.** One write to etcd per replaced standby.

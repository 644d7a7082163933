# After one node's 8 s outage, a rendition stays paused while that node is idle

**Open.** Found by a model that tested the running system. `tests/bugs/history/paused_beside_idle_node.py` shows it, as an expected failure.

- **What a user sees:** at about 55% of the cluster's cores, with every node ready, joins still omit 720p 50 s after the node's return. I did not wait longer.
- **Trigger:** no other node has room for a lost node's rendition, so it pauses. The node returns after `node_timeout`.
- **Cause (from reading, and the candidate lists):** `rebuild_candidates` (`src/protocol/control/repair.cc`) replaces the lost node among the rendition's three candidates. `CpuGovernor::restore_load` can hand over only to a candidate. No controller gives a paused rendition a candidate with room. In both failing runs whose lists I kept, the idle node was the first standby of running renditions, and no candidate of the paused one.
- **Runs:** it depends on placement: 2 of 4 with this script, and 1 of 3 on four nodes. One more run failed its setup, with six clusters on four cores. **One pass of the script does not prove a fix.**
- **Control (no outage):** nothing is shed, 2 of 2.
- **An attempt that was not tested enough to include:** a controller replaces a standby of a paused rendition if neither has the cores and another node does. The script passed 3 of 3.

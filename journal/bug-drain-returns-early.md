# `node drain` believed a controller that heard nobody

Found by a model that tested the control plane.

**How it showed.** With the first controller's peer port cut off, `node drain` returned after 0.1 s, while the node still had a broadcaster.
`cluster status` listed every process as down.

**Cause.** `GET /v1/cluster` did not say whether its controller heard the fleet, and the command took a node that was not `up` as drained.

**Fix.** The answer has `hears_fleet`, and each node `marked_down`. `AdminClient::get_overview` ranks the answers, and stops at the first
whose controller hears most cabinets and reads a verified etcd. A lifecycle command finishes only on such an answer, and a silent node counts as
drained only once etcd marks it down. If no controller hears most cabinets, `cluster status` calls the silent processes `unknown`.

The first version waited for every controller while none was authoritative. A model that tested the fix saw the dashboard update every 5 s with etcd down and
one controller silent. The others now get only as long as the first answer took, plus 500 ms.

**Tests.** `AdminClientTest.DoesNotWaitForASilentControllerIfNoneReachesTheStore`, `AdminClientTest.TakesTheOverviewOfAControllerThatHearsTheFleetAndReadsItsStore`, `test_commands_report_that_no_controller_hears_the_nodes`.

**Cost.** A drain of a node that has just died waits for `node_timeout`. While no controller is authoritative, a query takes twice as long, plus 500 ms if one is silent.

# `node remove` believed a fenced controller

Found by a model that followed up leads.

**How it showed.** A controller on a former etcd did not know a node that was added later. `node remove` took its absence for the end of the
removal, returned after 0.4 s, and stopped the node before its replicas had moved.

**Cause and fix.** The same as for [`node drain`](bug-drain-returns-early.md): the command took the first overview. A fenced controller now ranks
lowest, and its answer ends no wait. It still answers `GET /v1/cluster`, because `store_fenced` there is how an operator finds it.

**Test.** `AdminClientTest.TakesTheOverviewOfAControllerThatHearsTheFleetAndReadsItsStore`.

**Cost.** None beyond that fix's.

# A join during a live broadcast led to an ended one

It was found by a model that tested delivery. A node that lost its peers for 500 ms answered a join with the names of the first broadcast.

**Cause.** After 400 ms a join continued with a default live edge, whose generation is 0. It also trusted a stale live edge, since it passed no read barrier.

**Fix.** Each join takes a barrier ticket of the source rendition. The search for a node runs beside the barrier, so its timers are unchanged, and a refusal waits for nothing. The playlist is sent once the barrier is confirmed and every rendition has a live edge; otherwise the join gets 503 after 950 ms. Until then it also waits for renditions that have yet to get the new broadcast's name.

**Test.** `PlaylistNamesTest.JoinDuringOutageWaitsForTheCurrentNames`, seen failing before the fix. Two tests of `JoinRouterTest` required 200 from a node without peers, and now require 503 within the same second. A third required a latency of zero.

**Cost.** A join takes at least one round trip to the replicas, and gets 503 without a quorum. A node starts at most one barrier per channel every 20 ms.

**Failed attempt.** Waiting for the other renditions' notices was not enough: the outage had dropped them, and the join offered only `source.2`. A rendition whose name trails now gets a barrier too.

The barrier also made `TakesJoinsThatFetchNothingForNoDemand` fail: the join forecast needed up to 7.5 s to discount such joins, against a limit of 7 s, on some seeds without the barrier too. With a prior of 3 joins instead of 4, all of 300 seeds pass. The effect on surges was not measured.

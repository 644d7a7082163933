# A saturated host: one false loss and one crash

[Earlier runs](channel-cost.md#the-violations-at-a-quarter-of-the-size) left a report of lost acknowledged frames, and a process exit, unexplained.

## Setup

`thousand_nodes.json` as of 53b9f07, cut to 25 cabinets of 10 nodes, on 6 cores of a shared machine. Its churning channels were live for 12 s on average instead of 40.
The load lasted 45 s, and a cabinet lost power at 32 s. One run each.

| Channels | Churning | Probes continue for | Acknowledged frames | Fetched and correct | Exits |
| --- | --- | --- | --- | --- | --- |
| 60 | 30 | 60 s | 1,017 | All | 0 |
| 60 | 30 | 6 s, and 9 s of verification | 569 | All | 0 |
| 310 | 60 | 6 s, and up to 100 s of verification | 208 | 95; no loss reported | **1** |
| 310, with the fix | 60 | 65 s, stopped for 60 s of those; then as above | 301 | 148; no loss reported | 0 |

## The loss was the checker's

**Wrong guess:** that `GapFetcher` had timed out. It runs only after a change of name, and the source never had one.

The checker called a frame lost if a frame that was *scheduled* later had been fetched. Under overload a broadcaster still retries its `HELLO` when the channel's next one starts, and either can get `READY` first.
The first run had ten such inversions. Cut off at 84 s, its history gave nine reports of lost frames, all of which a probe fetched within the next 6 s. The original history no longer exists, so that this was its cause is an inference.

Sessions are now ordered by their first `READY`, which is their order in the log. That removes those nine reports, and adds the opposite case: lost frames of a session that was scheduled later, but saved earlier.
Probes also continue after the run, for no measure, and the report says whether any lower segment is unfetched.

## The exit was a crash

A node got SIGSEGV in `Upstream::rank_links`. Its sort compared the sources' health, which depends on a reply timeout, which includes the processing delay. The host computed that from the real clock, so it decayed between two comparisons.
A source that timed out in between made libstdc++'s insertion sort read before its range. That is likely only when the thread is preempted there. The simulator's clock stands still during an input, so no seed could find it.

`get_quorum_delay` had met the same effect, and had been fixed alone. The host now gives every estimate for the time of the input. That also closes a second path, in `SegmentFetcher::list_candidates`, which could take the first of no links.
A cache in `Context` would protect any host, but costs a second lookup per estimate. The sort also computes each key once.

## Recovery

With 60 channels, the cluster caught up while its probes ran, about 40 s after the scheduled end; broadcasters were resending their backlog until then.

With 310 channels it did not catch up in 100 s, while 1,240 probes and 310 joins a second continued. Nodes opened 400,000 streams, and appended about one segment a second.
When all clients were stopped, the cores stayed busy for 30 s more. By the nodes' logs, the 80 source segments that were owed had two copies within 40 s.
**Open:** the cluster sheds nothing when all nodes share saturated cores, so its useful work falls to almost none until the clients leave.

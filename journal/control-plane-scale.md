# The control plane for 100,000 channels

## Problem

On the reference network, channels were created at 8 to 20 a second. With 2,400 nodes and 3,000 idle channels, 60 controllers and etcd used 12 cores, and at 32,000 keys their polls timed out.
The goals were 300 creations a second with a p99 of 1 s among 100,000 channels, and 3 idle cores.

The least that a creation needs: two writes of etcd, a synced header at three replicas that hear each other, and a synced directory in two cabinets. That is about five round trips and four syncs, or 0.2 s.

## What limited it

This list comes from reading the code. The changes were made together, so only their sum is measured.

| Cost | Grew with | Now |
| --- | --- | --- |
| Each poll after a write made etcd load every key: it filters by `min_mod_revision` afterwards | Keys x controllers | A watch |
| A creation waited for two such polls, each behind the one in flight | The same | The first write is conditional, so it starts at once. The second waits only for the watch to reach the first |
| Each replica sent its whole report at its next tick, and its controller forwarded that to all controllers | Replicas of a node; controllers | One message to the controller that pushed the channel |
| Confirmation asked three random nodes, mostly over new connections | | The replicas, which are connected |
| Each of those nodes rewrote and synced its whole directory: about 60 MB at 100,000 channels | Channels | An increment in the file's padding. A complete save follows after a quarter of its size |
| 15 scans of all nodes, one of all channels, and a sort | Nodes; channels | The channel's slot first, which proves itself optimal in the usual case; running totals |
| All controllers chose the emptiest slot, and placed again | Concurrency | Any slot up to the mean, and a tolerance of 5% |
| Repair copied every owned record four times a second, and scanned all nodes three times | Channels; nodes | A queue of changed channels, and indexes |
| A replica parsed every channel to find a tombstone | Channels | A set of ids |
| Every controller made five calls a second to list etcd's members | Controllers | Ten polls a second in all, while the members are healthy |

## The watch

From the source of etcd 3.4.23 (`v3rpc/watch.go`, `mvcc/watchable_store.go`), and tests against it:

- The answer to a progress request has the store's revision, and goes through another queue than the events. It can overtake them, so it is no barrier. Periodic notifications are minutes apart.
- A watch is served by the member alone. One without a leader just stays silent.
- A watch from a future revision waits without an error. That is what a restored store looks like.
- A compacted start revision cancels the watch, with `compact_revision`.

So the linearizable read of one key stays, once a second, and keeps all its checks for a restore. A barrier passes when the watch reaches that read's revision. This needs an event for every revision,
so the watch covers all of etcd and not only the prefix. That also makes a lost event visible as a gap.

A store can be restored between a read and the start of a watch. The new era's own write may then lie below the start revision, so a watch's events are held until a later read has passed the checks.

The alternative was to hide the watch in the etcd client, and answer each read from its buffer. The controller would have needed a read per batch of events, and the simulator would not have run the logic.

**Wrong guess:** that Beast's eager parser returns what it has. On a chunked stream it continues to read, and never returns.

## Measurements

`tools/control_benchmark.py`, on three cores of a host with a load of 70 to 260. CPU seconds there are inflated by costly wakeups. Links between etcd members are clean.

Thirty creations a second for 7 s on the reference network, with 6 controllers and 12 real nodes, alternately:

| | 0.4.0 | Now |
| --- | --- | --- |
| Median, s | 3.05, 4.67, 3.85 | 0.24, 0.26, 0.24 |
| p99, s | 5.7, 8.7, 7.4 | 0.49, 0.51, 0.62 |
| Slowest, s | 6.7, 10.4, 7.9 | 0.58, 1.33, 2.61 |
| CPU per creation with the idle share, ms: etcd; controllers; nodes | 42 to 47; 30 to 36; 51 to 63 | 15 to 22; 8 to 10; 20 to 25 |
| Idle cores: etcd; controllers | 0.28 to 0.29; 0.07 to 0.08 | 0.13 to 0.18; 0.05 |

The nodes' figure includes this release's changes to the transport and the log. At 100 a second the three cores were full, and two runs had a p99 of 0.93 and 1.96 s.

| Larger runs, on a clean network, with stand-ins for the nodes | Result |
| --- | --- |
| 6 controllers, 240 nodes, 100,000 creations with 128 in flight | 292 s: 342 a second, with 2.0 cores of controllers and 1.5 of etcd. The second half ran faster than the first, mostly on 11 cores instead of 3 |
| 60 controllers, 2,340 nodes, 3,000 creations, on 11 shared cores | 51 s: 59 a second, with 7.1 cores of controllers and 1.7 of etcd |
| Idle: 15 controllers, 600 nodes, 750 channels | 0.52 to 0.53 cores of controllers, and 0.25 to 0.27 of etcd |

**Neither goal is shown.** No run had 300 a second on the reference network, or an idle fleet of full size: the cores were not there. Four times the idle quarter is 2.1 cores of controllers. Sixty controllers whose
nodes had not arrived used 0.027 cores each, mostly for their summaries, so the whole is probably between 3 and 4 on this host.

## A collapse at startup

Sixty controllers and etcd on three cores never became ready. A probe that misses its 600 ms closes its connection and probes every endpoint, and those handshakes kept etcd too slow for the next probe.
The timeout now doubles, up to 4.8 s. Reads then succeed in between, and the cluster started, but they still failed every few seconds until it got more cores.

Two more changes came from that run, and are not measured by themselves. A controller sent a summary to all others at the next tick whenever any node appeared, also one that it had only heard of. And a busy one now sleeps 8 ms between batches of input.

## What stands in the way

- **Reports.** Each replica is in a report every second, also off air. At 100,000 channels that is 300,000 entries a second, and each is stored twice. `add_replica` led the profile from 10,000 channels on. When 18 real nodes then
  fetched the directory on the same three cores, controllers stalled and marked nodes down. Steady replicas should be left out of reports, and stay valid while their node is heard. A recovery decides on those reports, so that needs care.
- **Every controller handles every write,** and connects to about 12 nodes for each creation. At 60 controllers a creation cost 120 ms of their CPU, idle share included. Standbys need no push, and connections time out after 60 s.
- **Summaries** go from all to all twice a second, with every node in them.
- **Every node holds every record,** once in each core. A complete save at 100,000 channels copies about 60 MB on the log core's thread, and after a restore of etcd every node uploads all of it.
- **Tombstones are never dropped,** because a name's generation must not repeat, and an absent node may bring a deleted channel back. They no longer count towards the 200,000 channels, but a cluster can use only 2 million different names.

## On a quiet machine

`tools/control_benchmark.py` at 884ec9b on 32 cores, one run of three rounds each.

| Case | Result | Goal |
| --- | --- | --- |
| 300 creations a second on the reference network, among 10,000 channels: p99 | 0.50 to 0.54 s | 1 s |
| Among 40,000; 100,000 were not run | 0.51 to 0.54 s | 1 s |
| Idle cores of 60 controllers and etcd, with 2,400 nodes of which 60 are real, and 3,000 channels | **3.5 to 3.8**; etcd has 0.47 | 3 |

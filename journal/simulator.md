# Simulator and model

## Problem

Tests on real processes reach a few dozen fault schedules a minute, and cannot lose unsynced writes
or replay a failure. The simulator and the model were written from the design and the headers,
independently of the protocol code.

## Bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| Spin, after a suspicion from the design | New member D counts A's reconciliation reply. A comes back with a rolled-back disk, and reconciles with B and C under the old membership. A and C commit a record. B then answers D, the controller leaves the joint phase, and the quorum {B, D} lacks the record | The reconciler discards replies of older incarnations, as writers do. `ReconcilerTest` |
| Simulator, P19, seed 873 of a mutant whose mutation was unrelated | A segment is saved on A and C; B later copies only the log's base. C loses its disk, A is down and replaced. The new member holds all that the *reporting* peers hold, so it reports a complete backfill. A is released just after it returns, and the last copy is lost | A gap counts as held by any silent retiring replica. `BackfillTest` |
| Simulator, P9, 1 of the first 1,200 seeds | A hung encoder measures as a CPU capacity of 0, so the top rendition pauses. A paused rendition is exempt from the progress timeout, and stalled for over 4 s | Starvation requires some encoder progress. Seeds 3815 and 4143 |
| Simulator, P19, seed 13893 | A replica reported a complete backfill while the write of its newest segment kept failing. That exemption is meant for segments whose records are in its log. The loss of the next disk then took the last copy | The exemption ends at the log's base |
| Simulator, P18, seed 18665 | After healing, a controller removed a reporting primary from the candidates in the same tick in which it cleared the node's mark of down | A recent report outranks the mark |
| Simulator, P19, seed 104130 | All three replicas had synced a segment's records, and one had also written its file and trimmed them. The other two had missed the commit. They copied its base, which was of a later epoch and so told them nothing about their own records, and discarded those. The first replica's disk was then rolled back, and the segment was gone. A second window lay beside it: even records known to be committed were discarded before their file was synced | The base lists the ends of its last 16 epochs, so a lagging replica commits its records, and it adopts the base only after their files are synced. Matching digests against the base's playlist window was rejected: it covers only 12 s. `ReplicaTest` |
| Simulator, P9, seed 206815 | A viewer guessed a segment's URL at a relay while one replica was dead. The other two refused, and the fetch stayed open for the third. Its refusals were cleared only at nodes that follow the live edge, so this relay asked only the dead replica for 5 s, and later requests joined that fetch | Listing a segment clears its refusals at every node. `MediaResponderTest` |
| Simulator, `--maintenance`, seed 1264 | A replica that was reconciling dropped a release, and then treated the lease as renewed. The handover took a whole lease | A release is accepted in any state. `ReplicaTest` |
| Reading a trace | With `chunk_duration = 2s`, replicas deposed each healthy primary once per segment. No check noticed | The configuration is refused. The simulator now forbids moves after recovery |

The checker had one false alarm: after a stall, a burst of segments passed through the playlist
window between two reloads, and counted as never listed. A second one came from the probes, which followed only one
redirect. A draining node can redirect to one that has not yet learned of its own return, and 3 of 1,500 maintenance seeds then waited
for their hedge. Probes now follow five, as HTTP clients do; the limit of 250 ms is unchanged.

## Checking the simulator

The first 200 seeds passed, which proved little. With independent random faults, `empty_disk_votes`
failed 1 seed in 100. Three additions together raised that to 94 in 1,000: a fault that commits on two
replicas and then makes one of them the only link to the next quorum, faults right after protocol
events, and the loss of one message kind. They were not measured separately. 594 seeds then covered 97%
of the lines of `src/log`, `src/transcode`, `src/ingest` and the node core.

Temporary mutations of the product, and the failures in 1,000 seeds:

| Mutation | Failures |
| --- | --- |
| The read barrier does not wait for accepted records | 99 |
| A grant is sent before its sync | 80 |
| Reconciliation asks one peer | 75 |
| Attempt numbers are ignored | 0, then 59 once abandoned connections stay half open |
| Reconciliation copies no records | 31 |
| Two empty disks may reconcile | 30 |
| Records are trimmed before their segment is synced | 0, then 5 with file errors before a total power loss |
| Reconciliation ignores the peers' fences | 2 |
| A replica copies from a less recent peer | 1 |
| Recovery orders tails by index only | 1 |
| Writers count acknowledgements of old incarnations | **0** |
| The reconciler counts replies of old incarnations | **0** |
| The joint phase needs only the old majority | **0** |

The last three need several faults inside one round trip. Spin finds each within seconds, so the two
tools do not replace each other.

A seed does not survive every change of the product. The fault plan has its own generator, which keeps
the faults when the message count changes. Bugs that need exact timing get a unit test instead.

The aim was tens of milliseconds per seed; it is 80 ms on a quiet machine. The profile is flat, with
the allocator at about 20%. One run of 120 nodes and 60 channels took 50 s on a busy machine, so
2,400 nodes need cheaper clients and audits first.

## Making the model fit

| Step | Replacement with two writers |
| --- | --- |
| First version | Unfinished after 120 s |
| A writer's membership is that of its replies; finished writers forget their votes | 23 million states |
| The first writer starts as the holder | 12 million |
| Incarnations come from a counter; the new member's report is not a step | 7.1 million |
| No lost acknowledgements without restarts | 5.1 million |

With a restart as well, the search did not finish in 7 minutes. An invariant, that no quorum lacks a
committed record, removed the need for a second writer: 4.3 million states.

Two restarts then gave a counterexample that was the model's own. A replica also learns an incarnation
from a peer's request; the code compares each stored reply with the highest known, and the model did
not. After the correction, `REPLACEMENT=1 INITIAL_HOLDER=1 CAN_ABORT=0 WRITERS=1 RESTARTS=2` is safe in
49 million states.

A wrong guess: leaving the joint phase before the new member reports was expected to fail by itself.
It fails only together with a lost disk, because the new member still reconciles before it votes.

## Runs

`vmesh-sim --seeds 1..20000 --jobs 10` first failed seeds 13893 and 18665. After those two fixes it
passed, and simulated 518,000 s in 143 s. Seeds 1 to 400 passed under ASan and UBSan, before the last
three fixes.

| Build | Seeds | Failed |
| --- | --- | --- |
| 39a5911 | 100001..200000 | 104130: a lost segment, at a rate that 20,000 seeds had been too few to show |
| 39a5911 | `--maintenance` 1..1500 | 4. CI runs only 8 such seeds, so nobody had seen them |
| 7404a47 | 200001..215000; `--maintenance` 1..1500 | 206815; 11: seven releases dropped across a membership change, one in a reconciliation, three by the probes' single redirect |
| 1d3e575 | 300001..325000; `--maintenance` 1..3000 | 0; 0 |
| 619e9eb | 400001..500000; `--maintenance` 10001..15000 | 0; 10082 |
| f1ca743 | 600001..700000; `--maintenance` and `--degraded-link` 30001..35000, with loss up to 60% | 0; 0; 0 |
| f960440 | 800001..900000; `--maintenance` 40001..45000; `--degraded-link` 50001..60000, with loss up to 99% | 827985; 0; 55714 |
| 2e2ae5a | 1000001..1100000; `--maintenance` 60001..65000; `--degraded-link` 70001..80000 | 0; 0; 71201 and 76571, [open](degraded-links.md#open-a-late-release) |

In seed 10082, one node begins a drain while another has not yet learned that its own has ended. For 36 ms each redirects
to the other, the probe uses up its five redirects, and its hedge makes the segment 312 ms late against a limit of 295. Two fixes
were considered, and neither was built. A parameter that names the previous node would end such loops, but would enter the key
by which playlist requests are coalesced. Serving playlists for the first second of a drain would too, but it takes that second from
the 2.5 s in which a stopping node moves its viewers. The second was [built later](drain.md), for an operator's drain only.

## The final sweep

Maintenance seed 21212 missed the 4 s of P3 in the sweep that fetches every retained segment. The trace showed no fault: about 840 segments were
requested at once from serial disks with 10 ms of latency, and answers still arrived steadily at the deadline. The sweep now keeps 128 requests in flight, each with
its own 4 s. That is a lighter workload, changed after a failure, and a second reader accepted it. Larger bursts of rewind are no longer simulated.

## Seed 827985: a backfill that trusted an old inventory

One seed in 100,000 lost a saved segment. A replica restarted with a rolled-back disk, and adopted a peer's base, which skipped
a segment. It compared its files with that peer's last inventory, which predated the segment, and reported a complete backfill. The
simulator then considered the loss repaired, and rolled back the only other copy 0.35 s later. Two such losses exceed the fault model, but
controllers delete a retiring replica's segments on the same report. A replica with a gap now needs each member's inventory to reach its
own base. Requiring that without a gap would make the report false for up to 500 ms after every trim.

A second reader showed that this rule omits retiring replicas, whose commit index no longer advances. Their inventory from the joint phase
stayed valid for 2 s, and could predate their last segment. A membership change now discards all inventories. Statuses are accepted only
under the current number, and nobody copies a base from a replica that retires under it. No seed had shown this case.

## The last open seeds of 0.3.0

Only 47385 still failed on trunk. The others were replayed at 326a41b, and pass there with these fixes.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 20183, 47385, 70236 (`small_disks`: P9, P13) | A fast publisher took 200 to 330 KiB beyond the disk's shares, of a reserve that gives others 192. A share of 1 byte admitted a frame that costs 144 KiB. And at a segment boundary no segment is in progress, so the risen bitrate was invisible, and the channel got the reserve of an established one | A share covers the replica's largest frame so far. The rise is read from all frames in memory. The two were not tried separately |
| `--degraded-link` 185 | Forgetting a packet records the link's first loss, which shortens the timeout of packets in flight, after they were checked. It was one needless wakeup, not the endless loop that the message suggests | The detection repeats |
| `--degraded-link` 8962 (P9) | With 99% loss outbound, a heartbeat passed about twice a second, which kept the lease. The replicas' own packets kept the silence at 0, and the loss ratio needs acknowledgements, so no node looked better | Silence counts from the last acknowledgement of a new packet |

## Sweep with parts, off-air leases and the new link estimate

`vmesh-sim --seeds RANGE --jobs 12 MODE` at 4740895, on a busy machine. Ranges start at 1, and at 4001 with `--low-latency`. No seed violated a safety promise.

| Mode | Seeds, each | Failed | Core-seconds per seed | Failed with `--low-latency` | Core-seconds per seed |
| --- | --- | --- | --- | --- | --- |
| Default | 4,000 | 0 | 0.50 | 1 | 0.85 |
| `--second-failure` | 800 | 0 | 0.58 | 0 | 0.98 |
| `--degraded-link` | 800 | 0 | 0.50 | 0 | 1.1 |
| `--maintenance` | 800 | 0 | 3.3 | 0 | 7.3 |
| `--cpu-quota` | 200 | 8 | 4.0 | 11 | 8.9 |

None of the failures is fixed:

- Seed 4439 (P19): three controllers moved three replicas to one node within 2 s, and one of them moved again 25 s later. [Fixed later](disk-shares.md#a-reservation-ended-before-the-offer-showed-it).
- `--cpu-quota`: in 9 seeds a lease moved twice (38, 4098), in 3 one moved for `no_progress` or `degraded_link` (10, 95, 4188), and in 7 recovery took over 15 s (97, 4094).
  In 4094, nodes paused renditions after the overload had ended, with measured capacities as low as 0.012 cores.

At ec0f753 with the trailing-audio fix, 1,848 further seeds from 10001, in the modes other than `--cpu-quota`, had no failure.

## Sweep after the fixes of the merge

Just before cfaa687, no seed failed: `--second-failure` 20001 to 22000, and 30001 to 31000 with `--low-latency`; 1,500 default seeds from 200001; 700 with `--low-latency` from 210001;
500 with `--degraded-link` from 220001; and 150 with `--maintenance` from 230001. The first range had [two failures](tail-merge.md#parts-of-the-interrupted-segment) before its fix.

# Viewer threads near their capacity

## Problem

`whole_node` had 21.7% rebuffering, and none before the pacer. It also used CUBIC instead of BBR by then.

A shared 32-vCPU guest ran the scenario as written. Its load average was 14 to 1,350, and a viewer thread cost 0.43 to 0.9 cores
for the same work. For quieter runs, each node got its own 8-vCPU VM: four cores for the node and four for a load generator that
reached it over loopback (`public_host = "127.0.0.1"`). Two VMs lost up to 18% of their time to their host in some runs.
"Before" is the build with the pacer as first written.

## Root cause

The first failing run logged `utilization=1.00` while the uplink was at 60%. Admission takes a queue that does not drain for 8 s, or
a wait of 4 s, for a full uplink. But the queue also holds whatever the threads are too slow for. The node withdrew the source, which
nobody watched, and 4 s later 720p, which everybody did. These viewers do not adapt, so they stalled and joined again every 200 ms, with
two handshakes each time. Three things made a thread that was merely busy look saturated:

| Defect | Evidence | Fix |
| --- | --- | --- |
| A queue caused by CPU counts as a full uplink | The log above | Below 80% of the uplink, a wait under 2 s counts as drained |
| Segments take equal turns, so the popular one starves | Segment median 0.4 s, p99 18 s | A waiter older than 2 s gets every other turn |
| Progress writes of 256 bytes cost CPU in proportion to the queue | See [below](#a-regression-and-its-cause) | None while the CPU is the limit; 120 KB after 800 ms |

On dedicated cores the old build passes with two threads, at 0.55 cores each, under CUBIC. So the congestion control is not the cause, and the
failure needs a machine on which a thread is near 100%.

**Wrong guess: a stale clock.** The threads ran 64% of the time with a backlog, and a worker did compute its epoll timeout from the start of
an iteration that could last 90 ms. Fixing only that changed nothing on the VMs (no rebuffering and 1.1 cores either way). Scheduler statistics of
later runs showed threads waiting for a CPU up to 36% of the time. The fix stays, since it is correct.

## The default thread count

Local clusters have two viewer threads, but a real node had one per core. That is a second failure: viewers fetch together, four threads take all four
cores for half a second, and the encoders run at a lower priority.

| 5,000 viewers per VM | Runs | Result |
| --- | --- | --- |
| 4 threads | 2 | Renditions moved in both (P16). In one, 720p was paused and rebuffering was 49% |
| 4 threads at the encoders' priority | 1 | One rendition moved |
| 2 threads, in all builds | 10 | No violation in 9. The other is the time slice trial below |

The default is now half of the cores. Two threads still carry about 25 Gbit/s of HTTPS.

## Time slices

A worker ran 128 connections and 128 grants per iteration, each up to a whole segment, and joins waited behind them. Requests, key exchanges and
segments now have a queue each. Rows are cumulative, with two threads on the VMs. Times are p99.9 in ms.

| Change | Join | Plain reload | Blocking reload | Segment |
| --- | --- | --- | --- | --- |
| Before | 430 | 438 | 447 | 2,095 |
| Current clock | 421 | 374 | 352 | 1,935 |
| Slices of 4, 2 and 2 ms for requests, handshakes and segments | 131 | 114 | 339 | 3,175 |
| Newest handshake first | 126 | 107 | 242 | 3,175 |
| Batched reads | 121, 112, and a failed run | 105, 99 | 224, 198 | 1,824, 2,503 |
| Slices of 2, 1 and 4 ms, turns for the oldest waiter, the admission fix | 219, 242, 313 | 224, 242, 307 | 524, 215, 252 | 2,605, 2,503, 2,454 |

- **Handshakes collapsed in order of arrival.** On the starved guest, the first build with slices had 247,000 joins time out: each key exchange ran just as its client gave
  up. Skipping closed clients and running the newest first left 9,300 in the next run, and startup p99 fell from 47 s to 0.4 s.
- **A quarter of the time is too little for segments.** In the failed run, and in one with a single thread, the host withheld CPU. Joins and refusals could then take three quarters of the thread,
  and one node sent no video at all. Segments now keep 57%, which doubles the joins' p99.9 again.
- The slowest segments take longer than before, because slow joins no longer delay the ramp's new viewers, and those get every other turn.

## A regression, and its cause

With one thread per node, the load can be set at the margin. The new build was worse there than the old one, which the runs above had hidden.

| Rebuffering, one thread | Before | Slices | And the admission fix | And no small progress writes |
| --- | --- | --- | --- | --- |
| VMs, 3,600 viewers | 0, 0 | 26%, 32% | 35%, 16% | Not run |
| VMs, 4,000 | 0, 5.2%, 0 | 42%, 37% | 43%, 37% | Not run |
| VMs, 4,500 | 50% | 44% | 44% | Not run |
| Shared guest, 4,000, cheap encoders | 0, 27%, 0 | | 8%, 46%, 4% | 0, 0.12%, 27% |

The old worker sent a segment straight from its run queue while the pacer had credit, so a CPU backlog never reached the scheduler. Now all of it did, and each of
3,000 waiters got 256 bytes every 400 ms: 7,500 writes a second, an estimated fifth of the core. That lengthened the queue, which caused more such writes.
Without those writes the result was better in two of three rounds. The guest's load average moved between 26 and 82 during them, so that row is weak evidence, and no VM was free to repeat the others.

**Open:** the final build is not shown to beat the old one at the margin. In the one quiet round its thread used 0.86 cores against 0.72. An untested guess is that turns alternate between
segments, so each leaves the L2 cache, where the old run queue sent one segment to many viewers in a row. Turns of a few megabytes would test it. And once a node does withdraw the rendition of
viewers that cannot adapt, their handshakes keep it overloaded, and joins time out.

## The scenario as written

| Shared guest | Rebuffering | Outcome |
| --- | --- | --- |
| Before | 47%, 0 | Withdrawal; one rendition moved |
| Current clock | 12%, 0 | Starved encoders; passed |
| Slices, three builds | 65%, 32%, 14% | Each at a load average of 71 to 182, with starved encoders |
| And the admission fix | 0, 0.0001%, 0 | Passed; starved encoders at a load average of 1,350; passed |
| And no small progress writes | 0, 0, 0 | Passed, at 14 to 35 |

The guest's load differs between rows, so they do not rank the builds. `uplink_overload` and `uplink_cabinet_loss` had no violation in one run each of the last three builds.

## Blocked reloads that wake together

The earlier p99.9 of 484 ms was the load generator's: it reads thousands of responses that arrive at once. It now also records the kernel's receive timestamp.
`reload_burst` on one 8-vCPU VM, alternating, p99.9 in ms:

| | Blocking reload | Plain reload | Segment |
| --- | --- | --- | --- |
| As the generator reads them | 503, 447, 474 | 283, 289, 301 | 484, 484, 456 |
| By arrival, before | 116, 195, 136 | 88, 83, 81 | 134, 134, 136 |
| By arrival, with slices | 153, 110, 134 | 99, 86, 110 | 156, 103, 126 |
| With a cabinet loss, before | 352, 494, 389 | 75, 64, 95 | 126, 114, 145 |
| With a cabinet loss and slices | 224, 421, 367 | 105, 95, 88 | 176, 160, 128 |

With segments of 30 KB the slices gain nothing, and plain reloads lose about 15 ms. They matter at full bitrate, where a segment costs as much as 30 reloads.

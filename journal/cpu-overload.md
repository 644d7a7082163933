# Telling CPU overload from a hiccup

## Problem

A node must shed a rendition when its encoders cannot keep up, whether its budget is too small or something
outside takes its CPU. The configured budget is easy. The second case has to be measured, and a wrong verdict is
expensive: a pause lasts at least 6 s, and the backfill as long again.

## First version

An encoder was starved if its backlog had not fallen for four samples of 250 ms and was now 500 ms or more. The
capacity was what the last sample had encoded. A rendition moved to a standby only after 5 s on the node, and
otherwise paused.

It failed in three ways.

| Seen in | What happened |
| --- | --- |
| 30 conformance runs on 8-core VMs | One delay of 12.5 s after a killed primary; the other 29 were under 0.81 s. That run kept no logs, and 30 repeats did not reproduce it. The figure matches a pause (6 s) plus its backfill, and the 5 s rule forbade a move right after a takeover |
| A machine with a load average of 130 | 720p moved between two starved nodes every 5 s |
| The simulator | A hung encoder measured a capacity of 0 and was paused, which exempted it from the progress timeout |

A backlog of 0 also "did not fall", so one slow sample after three healthy ones was enough.

## Now

- The backlog must be 300 ms or more at every sample for 750 ms, without falling, and the encoder must still be
  producing. The capacity is measured over that whole time.
- A move is always tried first. Only a rendition that was itself handed over for overload stays, for 30 s.
- A pause for measured starvation waits for a backlog of 1.5 s. A pause for the configured budget does not wait.

In 30 more runs, the same VM starved 720p after the same fault. It moved, with a delay of 0.94 s. That supports the
explanation of the 12.5 s, without proving it.

## Handovers that share one offer

A standby offers its spare cores at each checkpoint. A starved node handed four renditions to one standby within a millisecond, each
against the same offer. With those of a second node, the standby's load was 0.17 of 0.08 cores, and it paused a watched rendition. Running
`test_overload.py` at idle priority on a busy machine found it. A handover is now subtracted from the standby's offers to
that node's other renditions; the worst load at a pause was then 0.10 in the two runs examined. Two nodes can still use the same offer, which only
a reservation at the standby would prevent. At idle priority the test still fails, because leases expire and the nodes really are starved;
at normal priority it passed 6 of 6 runs both before and after.

## The backlog of an outage

On a saturated host, a transcoder moved for `cpu_overload` after one 500 ms outage. Two scripted tests reproduce such a move:

- The backlog counted frames that were committed but had not arrived, so a late stream looked like a slow encoder whenever the
  encoder happened to be busy at each sample. Now 150 ms of received frames must be waiting.
- An outage leaves 500 ms of backlog, above the 300 ms threshold, just as the node reconnects and serves its waiting viewers. For
  3 s after the input resumes, the threshold is 1.2 s. An encoder at half speed still moves within 1.8 s.

## A backfill without a bound

In a run on an overloaded host, 720p stayed withdrawn for 25 s. The same seed passed when rerun, and the first run's logs
were gone, so the cause is inferred: a rendition resumed at up to 95% load, and was listed only when it had caught up. With 5% of a core
to spare, 8 s of a rendition of 0.3 cores take 48 s. A backfill now ends after 6 s, in a new generation.

## The overload test on a busy machine

With 16 busy loops on its two cores, `test_overload.py` failed at its first wait, before any overload. It tests the configured budget,
but its encoders burned real CPU at nice 10, so the product was right to shed. The pool also lost budget whenever a thread woke over
5 ms late. It now carries over 200 ms while jobs wait. With an eighth of the cost and of the budget, the test passed 3 of 4 such runs, and with
timer encoders as well, 2 of 2.

## A priority inversion between nodes

`test_unwatched_channels_lose_their_top_rendition_and_regain_it` timed out once under ThreadSanitizer. Six more runs passed. In 48 runs on saturated cores, one showed the same timeout with no node starved:
a node held the watched 720p beside five lowest renditions, and paused it, while its standbys encoded unwatched 720p. Each node ranked only its own renditions, so a channel with 900,000 viewers could have met the same.
In another run a new primary, which assumes 30 frames/s until it has read a frame, doubled the estimated load for 200 ms.

A standby's offer now lists the renditions that it would pause first. One with over twice their audience may take their cores. A primary is not ranked in its first 250 ms.

## Forgetting the capacity made leases circulate

In `cpu_overload`, the quota of 0.6 cores leaves the encoders about 0.37. A node measured that, forgot it after 6 s, offered 0.3 cores that it did not have, and starved again. Some renditions were renamed four times in 90 s.
Each row adds one change, on 3 to 5 cores of a shared machine. The counts are of the whole run, including the cabinet's loss and return.

| Change | Moves | Pauses | Bitrate, % | Steady delay p99, ms (limit 500) |
| --- | --- | --- | --- | --- |
| Before | 49 | 60 | 81 | 774 |
| Displacement by audience | 70 | 41 | 84 | 505 |
| **Dropped:** offer only measured cores while a rendition is paused or waiting | 56, 46 | 40, 50 | 84, 83 | 862, 869 |
| Instead, for 60 s admit only as far as jobs have sped up | 21, 26 | 8, 11 | 95, 89 | 810, 1,061 |
| No move while the lagging encoders idle | 21, 17, 17 | 15, 11, 14 | 78, 85, 88 | 714, 662, 912 |
| [No batches for an encoder that is behind](channel-cost.md#batches-only-for-encoders-that-have-time) | | | | 505; two runs passed with no steady sample |
| Release 0.2.0 | | | 77, 80 | 161; one run with no steady sample |

The dropped rule failed because a node that tests its own paused renditions looks healthy for some seconds. A longer constant lifetime would break P15, which allows 15 s. The encoder pool therefore reports each job's run time, and
cost over run time shows at once when a limit is lifted. The 60 s bound remains because an H.264 job's cost is only a model. The overload returns once after each such minute.

The run time also tells who is slow. In `vmesh-sim --seeds 1..120 --cpu-quota`, the protocol threads are, and ten seeds failed, five of them by a second move.

| If the lagging encoders were idle | Failing seeds |
| --- | --- |
| Before | 10 |
| **Wrong guess:** that is no starvation | 7. No second move, but three new misses of P15: pausing also relieves the protocol thread |
| It pauses renditions, and moves none | 4: 9 and 19 (`no_progress`), 110 (`expired`), 70 (P15) |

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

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

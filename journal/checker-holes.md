# Closing the history checker's holes

An outside review constructed histories that broke a promise and passed. Each fix below has a constructed history that the checker of 7225405 judges wrongly.

| Hole | Rule now | Considered |
| --- | --- | --- |
| A killed replica counted as a synced copy for 10 s after the kill | It counts only if the segment was appended, or else due, before the kill, and the node logged no later sync before the listing | Counting no killed replica reports false violations, because the log is written by another thread and SIGKILL discards its queue |
| Syncs of two epochs, so possibly of two versions, counted together. Found while fixing the first | Copies are counted per epoch | I expected false reports after takeovers. There were none in the runs of either release |
| Any refusal anywhere excused any move | Only the scenario's own encoder demand excuses one, at 70% of the surviving cores | Excusing by the moved channel's own refusals still lets viewers' load move leases, which P24 forbids |
| "No node is overloaded by takeovers" was unchecked | A move for `cpu_overload` from a healthy node that took over in the same window | Any second move would also report the two that P18 allows a flap. This rule found 3 to 45 such moves per run of 0.2.0 on 4-core VMs |
| Without logs, a withdrawn source was not timed, and the run passed | If it was listed late, the run is invalid, and says that P7 is unchecked | A violation would be unproven. A note existed, and nobody read it |
| A request before the listing was reported as early expiry | A 404 counts from the first listing of that or a later number | |
| A fault without a liveness limit excused lost frames for good | A missing acknowledged GOP before a saved one is always a violation | |

## P23 and P24

P23 is checked whatever a fault's `liveness` says, since `after_heal` on a permanent loss had switched off every liveness check. `restart_beside_loss` stalled for good
before the merge of two replicas existed, and the checker reported it. With the merge, the checker was wrong twice: it took `EXT-X-ENDLIST` for a malformed playlist, 419 times, and
held the permitted 60 s stall against P9. It now derives from the faults which channels may merge, and excuses only those, until they resume.

The first audience rule for P24 scaled the peak by the viewers still present. It failed both uplink overloads of 0.2.0 at the end of the surge: played time is a mean over a second, and
the count is taken at its end. Seconds in which a tenth of the viewers leave now reset the peak.

P25 is not checked: the load generator has no RTMP or SRT client.

## Unverified segments

Under CPU overload, a rendition returned twice within seconds, and the probe still polled the name before both. Viewers had a segment that no probe verified, which counts as a violation
of P6. The probe now steps through names that answer `rendition_shed`, and requests every number that it skipped under each name in between. That also fetches the tail of a source that a merge ends.

## A false report of P1

One run of over 200 had five segments listed up to 46 µs before their second sync. All came from one of nine generator processes, whose earliest listings also preceded the serving node's own
`segment_cached` by 0.1 ms. In the other eight, the least margin was 189 to 271 µs. Each process had converted the start time from the wall clock to the monotonic clock with two
separate readings, and this one's origin was 0.3 ms off. The runner now passes its own monotonic origin. No tolerance was added.

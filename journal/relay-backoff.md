# Barriers and probes that fall under load

## Problem

Two overloads collapsed, and in both the relay's own requests were the load.

| Per second | Healthy | Collapsed |
| --- | --- | --- |
| `overload_shared_packets`: barrier requests | 140 | 2,200 |
| Its peer packets, on links that carry 10,000 | 1,500 | 15,000 |
| 240 nodes on hosts of four cores: subscriptions | 2,660 | 30,400 |
| Their notices; fetches | 12,000; 150 | 55,000; 6,800 |
| Their subscribed renditions | 8,500 | 39,000 |

## Causes

- **The backoff saw no queue.** It took the best of a node's sources. An edge's are in its cabinet, and a root often has a replica there too.
- **Every barrier was overdue.** The limit was 400 ms, below the round trip. While one was overdue, each new one also went to all sources, with a probe.
- **Lateness counted as failure.** A segment 100 ms late drew a probe on each link, and a notice that trailed another moved the pushes.
- **Redundancy multiplied streams.** One request at an edge subscribes two relays, two parents and their parents.

## Changes

| Change | Result by itself |
| --- | --- |
| Space barriers by half of the links' load delay | **None.** That estimate stayed at 0 on most delivery ports, for the same reason as the backoff. It was my wrong guess that a link could show the queue |
| Space them by half of their own duration beyond 100 ms; send only a due repetition to all sources; a root takes its second best replica; 25 a second for peers | `overload_shared_packets`: 190 to 330 barrier requests and 4,000 to 5,900 peer packets a second. One run, on cores that were also short of CPU time |
| Timeouts of notices, probes and fetches gain the load delay, plus four times its excess over 100 ms. A loaded node subscribes to one source | In a unit test of 36 nodes with waits of up to 700 ms: 3,936 messages, against 6,885 without the longer timeouts and 5,345 when healthy |
| A loaded node pushes no chunk under 256 KiB | Not measured by itself. Seed 4 of the simulator's CPU quota failed without it, but is marginal: its log alone nearly fills the quota |

A barrier's duration needs no estimator, and includes every queue up the tree. Its first version took the oldest unanswered barrier of the channel, so a takeover of one rendition delayed the others by up to 730 ms. It now takes the fastest of the waiting renditions.

**The price.** A stream that opens under load has no second source until the load ends. Its relay's death is then found by an overdue segment, in about half a second instead of 80 ms.

## On the hosts again

One run before and one after these changes. The second also has changes to the links and to admission, so the gain is not theirs alone.

| Per second, at the peak | Before | After |
| --- | --- | --- |
| Subscriptions | 30,400 | 5,700 |
| Notices | 55,000 | 18,300 |
| Fetches | 6,800 | 2,100 |
| Barrier requests | 19,400 | 14,200 |
| Subscribed renditions | 39,000 | 24,000 |

The hosts still admit more viewers than they can serve, and half of those stall. Before the surge, the median segment delay was 279 ms against 238, on hosts that were 88% busy against 83%. I did not separate that from the longer spacing of barriers.

## A parent that disagreed

A simulator seed broke P9 with the controllers down. A cabinet knew that its parent's first relay was suppressed, and asked the second, which did not know and answered `busy`. The other parent was dead, and with two roots there was no substitute.
A root's second relay now serves such a cabinet. Its sources are in its own cabinet or replicas, so no cycle can pass through it. Below the roots, the earlier cabinets are substitutes.

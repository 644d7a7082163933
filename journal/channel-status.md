# What the status says

An operator who stopped a broadcaster saw "off air" beside renditions marked `live`, no cause, no viewers, and failovers without a duration.

| Figure | Options | Chosen |
| --- | --- | --- |
| The end's cause and time | A log event, or a replica's memory, is gone after a restart | The record that ends the session. The field is cleared while a session is open, so frame records do not grow |
| Viewers | The relay tree already summed an audience, from joins decayed over 10 minutes: right for ranking, but it counted a join in every rendition, and fell only slowly after viewers left. Connections belong to no channel, and a browser opens several | Segment requests of the last 8 s, summed up the same tree. A viewer thread passes its cache hits with its next request to the core, so nothing is shared or sampled. This replaces the count of joins, also for CPU shedding |
| A failover's duration | Wall clocks of two nodes differ. A segment's delay is what viewers feel, but depends on the phase, and replicas already export it | From the last renewal, on a replica's monotonic clock, to the grant. It omits the replay after the grant |
| The list's state | Forwarding each channel's state to every controller multiplies the summaries by 60 | The command asks every controller, and merges with the dashboard's model |

On 12 local nodes, 20 viewers were counted as 20 or 21, and 3 as 3. Fourteen seconds after all but 8 had left, the count was 9.

## A live channel without an ingest node

`measure_backup_switch.py` had seen `ingest` null, which was put down to a cabinet's return. On the reference network, 2,855 queries in the 3 s after 22 partitions all named the node.
That version of the tool also read it just after starting its sender, which is the likelier cause.

Reading the code did show two such cases, which scripted tests reproduce. A missing reply counted as a vacant lease. And the answer left after 120 ms with two replies, even if one was from a replica that was still reconciling.

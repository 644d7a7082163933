# Ending a broadcast

## The problem

A playlist stays open between sessions, so after a match every player showed a spinner for good. `EXT-X-ENDLIST` is irrevocable: one node must never
end a playlist that another continues, and the next broadcast needs other URLs.

## Options

| Option | Why not |
| --- | --- |
| A flag in the configuration, which delivery nodes read | Nodes learn it at different times, and before the last segment is saved. Two nodes would end one playlist at different segments |
| A new channel generation, as in `channel recover` | Numbers jump, new replicas are placed, and the partial segment is lost |
| A merge without a fault | It seals the replicas and excludes one |
| A request from the command to the ingest node | Nothing repeats it if that node fails, and a waiting backup never hears of it |
| **A counter in the configuration, applied by a record of the frame log** | Chosen. etcd makes the request durable, and the frame log orders it among the frames |

Everything after that record existed already. Replicas refuse claims and one of them ends the session, as after a merge. A primary copies the record's
`Broadcast` into its checkpoint, which is two lines. The live edge keeps the playlists of ended names, now four instead of one.

The name changes with the first *frame* after the end. At the end itself, the join would lead to empty playlists instead of the replay, and a repeated request would rename again.
At the next session's first record was my first plan; that record can also complete the previous session's segment, which then had the wrong name.

## With a merge

The source's name gains 1 for each merge and 1 for each broadcast. After a rollback, the lost history may have begun `source.2`, and the merge would issue that name again.
A merge therefore adds the configuration's `end_count`, which bounds every broadcast number that any history can have used. A stride of 1,000,000 for each broadcast
needs no such field, but gives `720p.1000001` in the ordinary case and overflows after 4,294 broadcasts.

## What went wrong, and what is left

Idle replicas landed in the same hour, and stop looking for orphaned logs. Without a further term in `can_idle`, ending a channel that was already off air would have done nothing.

A publisher whose node is in an outage at that moment loses its buffered, unacknowledged frames. A rendition that is paused for over 8 s at the end answers 503, as any renamed one does.
The simulator's workloads do not end broadcasts; scripted tests cover the ingest node's and the primary's failure, a power loss and a merge.

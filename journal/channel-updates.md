# Updating a channel

A channel could only be deleted and created again, which lost its key and its segments.

## One stamp for each setting

After a rebuilt etcd, a controller can accept an update while the nodes that know an earlier one are away. With one stamp for all
settings, an update of `priority` would then undo a confirmed `suspended`. So each setting has its own stamp, and the creation's stamp stands for those
never updated. A request stamps every field that it names, even with an unchanged value, since the stored value may be the outdated one. The ETag is a hash of these stamps, so repairs do not change it.

A write's result can be lost. The record keeps the tokens of the last 16 updates, so the request recognizes its own write, and does not answer 412 to it.

## A new ladder

| Option | Result |
| --- | --- |
| Add logs to the running generation | Not built: replicas, the WAL, merges and relays all assume a fixed log count for an id |
| A new generation, as in `channel recover` | Its archive serves no playlist, so a viewer of the last segments gets 410. A session that starts during the write loses acknowledged frames |
| The same, and the old replicas keep voting until the archive expires | Nothing replaces them. 1 of 600 seeds lost two of their disks, and the old playlists stayed at 503 |
| **They vote only until the end is durable, and then become holders** | Chosen. Holders are copied and repaired with the channel |

"The next broadcast" is taken as: at once if no session is open, else at `channel end` or after 30 s off air. Most broadcasters never call `channel end`, so waiting for it alone would never apply the change.

The simulator (`--channel-lifecycle`, now with updates, suspensions and a restore of etcd) found these, none of which the tests with real processes showed:

| Seeds that failed | Cause |
| --- | --- |
| 3 of 200 | The archive listed only the last session, so an earlier one restarted at frame 0 |
| 4 of 200 | An outdated node got the old replicas' confirmation that a new name does not exist. It now answers 503 |
| 2 of 600 | A holder took an earlier broadcast's end for the final one |
| 24 of 660 | Every voter restarted, and forgot the last commit. They now write a snapshot before they report the end |
| 1 of 700 | A restored store reused an `end_count` that the logs had applied |
| 1 of 700 | Older than this work: a node that was missing in one era of etcd counted as missing in the next, so one restore started eras until the store was fenced |

From the first write to the second, the channel answers 503. [Later tests](testing-channels-and-access.md) found four more faults in that interval.

## Input

The pacer's lead cannot give the lag: it drifts by 0.2%, or 7 s an hour, and follows the wall clock. The lag is summed on the ingest node's monotonic clock, never falls below 0, and tolerates a clock that is 0.1% slow.
Time between two connections is not counted, so clocks of two nodes are never compared. The figures add about 20 bytes to each frame record.

## Listing by state

Only a channel's owner gets its reports. Sending every live id to every controller would cost each about 48 kB/s at 3,000 channels. Instead the record has `live`, at one more write for each session, and each controller indexes the live and the suspended names.

## Latency

`unshare -n tools/control_benchmark.py --rate 0 --duration-s 1 --clean-network --time-requests`, with `--cabinets 4`, and with `--cabinets 3 --stand-ins 8 --channels 10000`.
Medians of 9 in ms, for each round, on 3 cores of a host with a load of 70 to 120. An update needs a read, a write and a sync, so its limit here is about 3 ms.

| Request | Few channels | 10,000 |
| --- | --- | --- |
| Create | 54, 38 | 61, 36, 35 |
| Update; suspend | 22, 10; 35, 9 | 15, 9, 25; 32, 18, 34 |
| Get | 19, 4 | 18, 18, 25 |
| List 100; list `state=live` | 4, 4; 3, 3 | 8, 9, 11; 13, 10, 13 |
| List 1,000 | | 85, 60, 51 |
| Change the ladder | 785, 581 | 687, 644, 627 |
| `channel update`; `channel show` | 129, 131; 45, 43 | 146, 125, 116; 52, 44, 40 |
| `channel list --limit 100` | 166, 166 | 463, 439, 406 |

The last row was the only one to grow with the channels: the command fetched every channel's reports. `/v1/primaries` now takes the page's parameters. It then took 184, 175 and 181 ms.
A wrong guess: the ladder's time was the 250 ms between queries. The right column has them at 25 ms and up, and gained nothing. The benchmark changes a channel just after its creation, when the replicas still assume a live lease; that may be the wait.
A command makes two to four TLS connections in turn, and a controller batches its wakeups by 8 ms, which probably explains its 100 ms over the API.

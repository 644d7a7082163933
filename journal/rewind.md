# Rewind playlists

## The problem

Segments were retained for 10 minutes, but playlists held 12 s, so a seek back jumped to live. A longer playlist needs each segment's duration, discontinuity
and initialization segment at every edge, and P8 also applies to its first number.

## Where the entries come from

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A longer window in the live edge | About 120 bytes for each H.264 entry: 36 kB in every notice, and 5 MB for a day |
| An index request to the replicas | A second fetch path with its own retries. After a restart, replicas know only file sizes, and would read every file |
| Pages of 256 entries in the header of every 256th segment | Durable and repaired for free, but a day is 170 fetches of whole segments |
| **Run-length encoding in the live edge** | Chosen. No new message, and durable with the log's base. A day of equal synthetic segments is a live edge of under 200 bytes |

A source with a variable frame rate costs 4 bytes for each segment. The limit of 16 KiB then ended the history after 2.3 hours, [until it was raised](bug-history-limit-shortens-rewind.md).

## Where the playlist starts

Segments expire by each replica's monotonic clock, also off air, when the log stands still.

| Option | Why not |
| --- | --- |
| The replicas' retention floor, from the read barrier | Two quorums can report 10 and then 9, and blocking reloads have no barrier |
| The delivery node's wall clock | A clock step moves the playlist backwards |
| Records that move the start while off air | Wakes every primary each few seconds for a whole retention |
| `EXT-X-GAP` on expired entries | Changes entries that viewers have seen, and a replay starts with hundreds of gaps |
| **Times in the records, and a start in the URL** | Chosen. A wrong clock only shortens the history. A join off air adds `from=N`, so each URL's playlist is still a function of the log |

A viewer can choose `from` freely, and each value would cost the protocol thread a new text, so it is rounded up to one of 32 values. A viewer that stays for long while
the channel is off air can still seek to an expired segment; the page then returns to live.

## Behind a proxy

A relative join is cacheable for 1 s, so a CDN's viewers reserve no bandwidth at the node. Playlists without `_HLS_msn` stay `no-store`: a copy from a cache could be older than what the
viewer has seen through another. With nginx 1.22, repeated segments and blocking reloads are hits (`test_watching.py`).

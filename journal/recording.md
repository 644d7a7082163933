# Recording and clips

A match was gone ten minutes after its end. P33 asks for every listed segment once, from any number of recorders, with the progress in the destination.

## What a recorder reads

The first idea was a stock client: join with `rewind=1`, and follow each playlist. Reading the join code ruled it out.

| A join | So a recorder would |
| --- | --- |
| Lists only the current names | Miss a broadcast that ended before the next began, and the old name of a shed rendition, whose rewind playlist answers 503 |
| Omits a source with long GOPs | Miss the only rendition of an idle on-demand channel |
| Counts as audience | Keep every on-demand ladder running for good, from its first viewer on |
| Is shed first, with `rewind=1` | Lose the match in exactly the hour when the fleet is full |
| Needs a signed token | Hold a key that signs for every channel |

So nodes have a catalog, from the live edges that they already relay. One field was missing: an ended name did not say which broadcast it belonged to.
Deriving that from segment ranges fails after a merge, where each log is renamed at its own number, so `LiveEdge.source_generation` stores it.
The catalog carries playlist text, not records, so tags that the recorder does not know pass through.

The token is derived from the channel's record, so it needs no new secret, no write and no controller at the node. An expiry would have tied recording to the controllers.

## Progress

| Option | Cost for four hours | Verdict |
| --- | --- | --- |
| The playlist is the progress, rewritten for each segment | 7,200 writes of 85 kB on average: 0.6 GB a rendition, 45% of 360p itself | Quadratic |
| The same, rewritten at each 1/64 of growth | Linear | After 11 hours it trails by more than the retention, and a crash then loses durations and cues |
| One immutable object for each commit | Linear | A restart reads 7,200 objects, and the directory doubles |
| A small head under compare-and-swap, pages of 128 entries, and playlists as views | Linear; a restart reads 225 pages, 16 at a time | Chosen |

The first three were counted, not built.

A first design logged gaps as records. Then a recorder that started late could commit a gap while a slower one held the bytes. With a set that only grows, a gap is only an absence, and the slower one fills it.

A lease between recorders would halve the traffic of a pair, but needs a clock, and a timeout in which nobody records. Each copies everything instead.

For files, `flock` would let one paused recorder block the other for good. The temporary file is the fence instead: a writer deletes its rivals' before it compares the version, so their `rename` fails.

## Conditional writes

| Request | AWS, by its manual | MinIO 2025-01-20 | SeaweedFS 4.18 |
| --- | --- | --- | --- |
| `If-None-Match: *`, the object exists | 412, or 409 during another write | 412 | 412 |
| `If-Match` with another ETag | 412 | 412 | 412 |
| `If-Match`, no object | Not checked | **200** | 412 |
| 12 concurrent creations, five times | | One 200 each | At most one 200; timeouts and 500 in its first seconds |

MinIO's 200 matters only if a user deletes an open recording. A store that ignores the headers would lose work silently, so the recorder tests it at its start.

## Cost

`tools/recording_benchmark.py`, with 12 full ladders for 30 s, and the recorder on one core of a busy machine, without steal time. The mesh was scaled down: 100 live ladders were not run.

| Phase | Destination | Ladders recorded at once | Per core |
| --- | --- | --- | --- |
| Live | MinIO | 12 | 147 |
| Catch-up | MinIO | 204, 250, 211 | 209, 259, 251 |
| Catch-up | Files | 214, 318, 288 | 224, 338, 306 |

The limit for S3 is about 740 ladders: each byte is decrypted (3.0 GB/s on that core) and hashed with SHA-256 (1.6 GB/s), and a ladder has 1.4 MB/s. That leaves out the kernel's copies, in and out.
Catch-up is at a third of it, and the goal is 100, so nothing was profiled or tuned.
In four simulated hours of two renditions, playlists and progress took 7.3, 7.5, 7.8 and 7.9 MB in each hour.

## What the tests found

| Finding | Cause |
| --- | --- |
| The simulator: after a new ladder, the previous broadcast left the catalog | I had assumed that an archive without replicas has no live edge. A retired one is served by its holders |
| MinIO refused every write with `SignatureDoesNotMatch` | With `Expect:`, which removes that header, libcurl 7.88 makes a signature that does not verify |
| The simulator, with cues: synthetic clips were too long, or empty | A first cue dates the segments by another clock, and left the one in progress without a time. Dates now also apply backwards |
| One run in three could not move the destination back | A write in progress had created the missing root again. It now creates only what is below the root |

## Clips

A clip's join resolves times to numbers, so its playlists are the same at every node, and in every rendition. A start that has expired is an error and not a shorter clip, since the missing seconds may be the goal.
Synthetic segments had no time. Printing dates would change every synthetic playlist, so the source's history keeps one that only clips use.

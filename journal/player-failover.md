# Player failover and content steering

## Problem

The server moves a transcoder in about a second, but a viewer whose own node goes silent depends on the player. With redundant
variants alone, stock hls.js 1.7.5 stalled 7 s after the cut and had not moved 45 s later: it times out after 10 s, and retries.

## Measurements

Headless Chromium, six cabinets of one node, three renditions, packets of the viewer's cabinet dropped by a firewall rule. One run
each, on a machine with a load average above 100.

| Player | First segment request at the backup | Buffer then |
| --- | --- | --- |
| Stock, steering requests blocked | None in 45 s | Empty from 6.9 s |
| Stock, with steering | 4.8 s | 0.18 s |
| Short timeouts and 4 segments of buffer | 4.4 s, and only because steering intervened | 2.4 s |
| The same, and a timeout leaves the node at once | 3.0, 3.4 and 4.5 s | 3.8, 3.5 and 3.2 s |

The stock run with steering was lucky: its poll came just after the controllers suppressed the node. The poll can come 5 s later.

Reading hls.js's error controller explained the third row. After a timeout it tries each other rendition of the same pathway, and
changes pathway only when all have failed: 1.25 s more per rendition. No option changes that. A listener added with `hls.on` runs
after the steering controller has read the error's action, so the page subclasses the error controller, which runs before.

## Timeouts and blocking reloads

A blocking reload makes a silent node look like a late segment. Options:

| Option | Verdict |
| --- | --- |
| `lowLatencyMode`, with a timeout above 2 s of blocking plus a failover | Detection alone uses most of the buffer |
| Leave the node at the first timeout | A channel that is off air would exhaust both pathways, and the page would join again and replay the last segments for ever |
| Reload when the segment is due; on a timeout, retry once without `_HLS_msn` | Chosen. A healthy node answers the retry at once, and hls.js then polls until the playlist advances |

Two timeouts take 2.5 s. With three segments of distance, as little as 4 s is buffered when a segment is due, which leaves 1.5 s
for the backup to subscribe and deliver. Four segments cost 2 s of latency, and leave over 3 s.

## Where the steering server is

| Option | Verdict |
| --- | --- |
| The viewer's node | Handles a drain, but fails together with the node |
| A controller | Controllers are not on the media path, and there are 8 for 8 million viewers |
| An inline `data:` manifest | Says no more than redundant variants do |
| The backup node | Chosen. It costs one request per viewer every 5 s, and a second connection |

The URL carries all state. Pathway clones matter for a rolling restart, where a viewer outlives both nodes of its playlist. In a run with
two successive losses, the player moved to a cloned pathway without a stall.

That run also found a bug. The player left its node after 3 s, before the controllers suppressed it, and the steering server then drew
the dead node as the new backup and steering server. The URL now names the node that the viewer last used, and the draw avoids its cabinet.

A backup that dies silently is not replaced, since HLS has one steering URL. The page covers that by joining again after a fatal error.

## The hole at a discontinuity

With a B-frame source, hls.js skipped 0.2 s at a new session. Its buffer was [0, 8.021] and [8.088, 16.088]: it aligns the first
*decoding* time with the end of the previous segment, so the reorder delay of two frames becomes a hole, and it seeks 0.1 s beyond that.

Negative composition offsets in every segment would remove the delay, but need a delay that is constant for a session, and change every
segment. Instead the first picture after a discontinuity is decoded at its presentation time, and the next few follow one tick apart until
they reach their own decoding times. Presentation times do not change. The cost: copying such a stream into a container whose time
base is one frame, such as raw H.264, makes ffmpeg report equal decoding times.

## After a broadcaster's restart

A pause of the broadcast takes its duration out of every viewer's buffer, and a live playlist never gives it back. hls.js resumes at
the first new segment, so the page then had 0 to 2 s for minutes. Seeking back would replay the old session's end. The page instead holds
at rate 0 until 5 s have arrived, and plays at 0.92 until the distance is 7 s again. With ffmpeg killed and restarted after 0.5, 3 and 8 s,
one run each at two renditions, no stall followed the one at the restart itself.

Wrong guess: that every `waiting` event near the live edge means an empty buffer. A killed session's tracks end at different times, which
probably explains a hole of 0.1 to 0.2 s at one restart in three. Held there, the position left the playlist's window, and hls.js jumped 4 s
ahead. The page now holds only at the edge itself. Ending each session with silence was rejected: the rendition's audio would no longer be a
prefix of the input's.

A fatal network error used to destroy hls.js with its buffer. It now loads again, after clearing the steering controller's penalties,
which have no public interface: the browser test fails if an update of hls.js breaks the resumption, but not if it only keeps the penalties.

## Reading the specification

Checking the playlists against the second edition's text found one thing to change: the multivariant playlist declared version 3 and
needs only 1. The deviations that remain are in `docs/playback.md`.

## Getting hls.js

| Option | Verdict |
| --- | --- |
| A CDN | Cabinets and viewers must not depend on one |
| Committing the file | Third-party code in the repository |
| Debian | Has no hls.js package |
| Downloading the archive from CMake | Hard-codes a registry, and ignores the user's npm mirror and proxy |
| `yarnpkg` | 369 packages on an empty system, against 408 for `npm` |
| `npm ci` | Chosen, with any npm on `PATH`. It takes 1 to 4 s |

On a minimal Debian 12, `npm` is 387 packages and 47 MB, and took 48 s of CPU to install. That is small beside compiling vmesh.
The light build of hls.js has content steering, and is 389 kB against 625 kB. Debian's ESLint 6 predates optional chaining, so the linter is Biome, from the same lock file.

## The browser test under starvation

The first version published four segments at once to save time. It passed on a loaded 32-core machine, but failed with four tests pinned to two cores:
the transcoded rendition never listed segment 0, most likely because a starved primary with 8 s of backlog was shed. The test now publishes in real time.
The dashboard test failed there too, since 720p moved for lack of CPU before the cut; it now follows the source rendition.

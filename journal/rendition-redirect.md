# Redirecting to a returned rendition

## Problem

A rendition that was shed for long returns under a new name. Stock players read the multivariant playlist once, so they never found it.

## Decision

The old name's live playlist answers 307 with a relative location, which keeps the request's path prefix and query. Sequence numbers never fall across the redirect. A merge, a recovery and a restore never redirect, because their numbers or content do not continue the old name. Rewind playlists stay under their own names. The logic is in `delivery/serving/rendition_return.cc`.

## What the players did

| Player | With its defaults | Remedy |
| --- | --- | --- |
| ffmpeg | Follows the redirect | None needed |
| hls.js | Never retries a level after its 503 | `errorPenaltyExpireMs`, which the built-in page sets |
| video.js | Retries after `playlistExclusionDuration` | None needed |
| Shaka | Stalls while the rendition is shed, and resolves segments against the URL before the redirect | Segments of H.264 renditions redirect too |

## What failed

Answering 503 for a shed rendition's next name misled the benchmark's probe, which took the refusal as proof of that name. Only idle and on-demand renditions answer so now.

# With parts, Shaka loses most of a new session's first segment

**Open.** Found by a model that tested the clients. Shaka 5.3.8 shows up to six pictures of the new session, and then its second segment. 0.3.0 has it, and a channel without parts does not.
`tests/bugs/video/shaka-skips-segment-after-discontinuity.py` shows it, as an expected failure.

**Cause.** Shaka computes `timestampOffset` for each part, as its listed time minus its first decoding time. If that changes by 1 ms, it calls `SourceBuffer.abort()`, and the browser drops pictures until the next keyframe.
A trace of those calls shows two reasons for a change between a session's first and second part:

- The first part's decoding time is late by the reorder delay, 67 ms, [for hls.js](player-failover.md#the-hole-at-a-discontinuity).
- Shaka requests the first part from the preload hint, and so places it at the old session's end. It places the second by the new `EXT-X-PROGRAM-DATE-TIME`, whose step it removes only if that exceeds 1 s.

| Attempt | Result |
| --- | --- |
| A filter in the player removes the hints of first parts | Fails, 3 of 3 |
| `get_part_video_time` gives that part its listed time | Fails, 3 of 3. With a pause of 4 s between the sessions it failed too, in one run, without an `abort()`; that is unexplained |
| Both | Holds, in one run |

Neither was kept. A node cannot know that a discontinuity follows, so it would have to omit the hint before every segment, which costs a round trip there. The earlier decoding time may bring back the hole in hls.js's buffer.

# What a join may say about a broadcast that it has not seen

A stock player reads the multivariant playlist once. Three wrong answers had that cause.

## BANDWIDTH of the source

It was the peak of the playlist's window, plus 10%. After a still picture the source was the cheapest variant, so slow viewers chose it and fast ones avoided it.

| Option | Result |
| --- | --- |
| The session's peak, kept in the checkpoint | Kept. It is exact once the peak has passed, and does nothing for a broadcast that begins still |
| The encoder's own limit: the HRD parameters, or x264's settings in its first SEI message | Kept. The peak of a 2 s segment is the rate plus half the buffer. An encoder that pads to a constant rate never saves up its buffer, so only its rate counts |
| 0.1 bits a pixel, if no limit is declared | Kept. It is a guess: 6.2 Mbit/s for 1080p30 |
| 10% above each rendition that does not enlarge the source | Kept, since players rank by this number. It overstates a source that is cheaper than its ladder, which a viewer between the two rates then does not get |
| The H.264 level's bitrate | Rejected. It is 25 Mbit/s for 1080p30, so few players would choose the source, and x264 without a VBV does not obey it |
| RTMP's `videodatarate` | Rejected. It is an average, and SRT has none |
| Omitting renditions that cost more than the source | Rejected. A still picture would remove the ladder |
| `AVERAGE-BANDWIDTH` | Not added. After a still picture it would have the same wrong order |

Nothing bounds an encoder without a rate limit, so the manual asks for one. A transcoded rendition's video was already bounded by its VBV; its audio now counts as at least 64 kbit/s a channel, because silence is as misleading as a still picture.

## A join before the first segments

It got 200, without `CODECS` or the source, and with empty playlists. It now gets 503 `off_air` until the source has two segments, which show whether its keyframes are aligned. After an end, or for rewind, one is enough.
Guessing the attributes would not help Shaka or Chromium's player, which failed on the empty playlist. Holding the request would break the promise of an answer within 2 s.
The cost is that a low-latency broadcast can be joined only after 4 s, and so can a source that a merge has renamed.

## Portrait input

`720p` padded 720x1280 input to 1280x720, which left 405x720 pixels. A name such as `720p` now swaps its sides while the shown input is higher than wide. The pixel count, and so the placement cost, stays.
The choice is in the checkpoint and changes only with the output's parameter sets, so a takeover or an upgrade within a session keeps it. A name with both sizes keeps its documented meaning.

## What the right order exposed

The page now plays the source where it used to play a rendition, and a test of a publisher's restart failed 5 of 5 times. The old session's audio ended 0.2 s before the source's next picture, and the page's seek before that hole never completed, so hls.js loaded nothing for 6 s.
A stalled page now seeks to the new range.

# mpv and VLC at an encoder's reconnection

**mpv** showed corrupt pictures of the source after a change of size. Its demultiplexer, ffmpeg's, logs `Found duplicated MOOV Atom. Skipped it`, and keeps the first parameter sets.
The first keyframe with a new avcC record now repeats its sets in-band, in every rendition. They equal those of the segment's own initialization segment, so other players see no change. AAC has no such mechanism in MP4, so a new audio format remains a limit.

**VLC 3.0.24** restarts its demultiplexer at a discontinuity without the initialization segment, logs `no moov before mdat`, and ends. Static playlists of four segments:

| After `EXT-X-DISCONTINUITY` | VLC |
| --- | --- |
| Nothing | Stops |
| The same `EXT-X-MAP` again | Stops |
| An `EXT-X-MAP` with another URI | Stops, and never requests it |
| A segment that starts with `ftyp` and `moov` | Requests the remaining segments |

The last was not adopted. It would put a `moov` into the media segments of every viewer, and its effect on Apple's players and televisions could not be tested. Omitting the tag would break players that place segments by their dates. The manual states the limit.

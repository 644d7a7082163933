# Segments shorter than 2 s remove an ended playlist before its retention ends

**What a user sees.** With no fault, the replay of an ended broadcast answers 503 `rendition_shed` while its segments still answer 200. With `--retention 70s` that starts 63 s into the next broadcast. By the formula below, it is 459 s with the default of 600 s.

**Promise.** `docs/playback.md`: "An ended playlist stays for the retention after the next broadcast begins, and then gets 410" (PLAY-10, PLAY-4, REW-1).

**Trigger.** `channel end`, and then a broadcast whose segments are shorter than 2 s; here, RTMP with a keyframe every 1.5 s.

**Cause.** `SegmentAssembler::add_to_window` (`src/protocol/log/segment_assembler.cc`) deletes `ended(0)` after `kWindowSegmentCount + retention / 2s` later segments, whatever their duration. `is_playlist_expired` is still false, so `decide_playlist` answers as for a shed rendition.

**Frequency.** 2 of 2 runs.

**Control.** With a keyframe every 2 s, the playlist answers 200 for the whole retention.

**Release 0.3.0.** Has it too (one run).

**Rank.** 2.

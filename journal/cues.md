# Ad cues and timed metadata

## The problem

SCTE-35 and ID3 were discarded without a word. Sports need ad breaks that every rendition marks at the same segment, once, also when a transcoder, an ingest node or the encoder itself fails.

## Where a cue is decided

| Option | Outcome |
| --- | --- |
| In etcd, and delivery nodes add the tags | Rejected: it puts controllers on the media path, and two nodes could give one playlist different tags |
| In each transcoder | Rejected: a successor, or a rendition that starts on demand, would need every earlier cue |
| In the frame log's writer, with the schedule in `FrameState` | Chosen. It already decides the segment boundaries, and any record is a recovery point |

A channel without cues has no such state, and its records are unchanged. A request travels with the next frame, not in a record of its own: it then has a time and a fragment, and no replica needs a new kind of record.

The controller answers when that frame commits, before the break begins. Waiting for the break would make success mean "it is in a segment", but takes up to 8.3 s with OBS's default GOP. The cost is that a broadcast that ends before its next keyframe never shows the cue.

## Remembering ids

2,048 ids of each kind are 32 KiB, too much for a state that each frame repeats. A record therefore carries only the digests that it adds. A replica folds them into its base when it trims, and sends the whole list only in a grant. Copies, merges and restarts already carry the base.
The defect `forgotten_cue_ids` drops the list at a grant, and the simulator reports P32.

## The clock

My first plan timed breaks on the channel's timeline, which continues across sessions. A break that was open at the end of one evening would then have opened the next. Breaks now use the playlists' dates, so a pause counts, and `DURATION` agrees with `EXT-X-PROGRAM-DATE-TIME`.
RFC 8216bis requires a date in a playlist with a date range, so synthetic segments get one from the first cue on. It also forbids removing a range while a listed segment lies in it, and reusing an id. Hence the ranges before a playlist's first segment, and the segment number in the id of an SCTE-35 event.

A splice time is mapped through the next picture, not the next packet. Audio is timed by sample count, and drifts up to 60 ms from its timestamps, which would miss the keyframe.

## A backup's takeover

Two connections of one bitstream can attach a signal to different frames, and the backup skips the frames that the log has. So it repeats its buffered signals with its first frame, and the writer recognizes them: a section by its event id and time, and a tag by its digest and time.

## A splice must not misalign the source

An encoder may add a keyframe at the splice and keep its regular ones. Two seconds from the splice there is then no keyframe, so the next source segment would not start with one, and the source would be unlisted. The writer remembers where the interrupted segment would have ended, and ends the next one there if a keyframe arrives.

## Libraries

- libavformat 5.1 delivered every ID3 tag of the test stream without its header, so all 40 counted as malformed. I had planned to take ID3 from it, and only sections from my own reader, which must see wrong CRCs to count them. `SectionReader` now joins both, and libavformat only says what each PID is.
- biTStream has accessors for SCTE-35, which leave bounds checks to the caller. With the existing `ByteReader`, the parser is 120 lines, and every read is checked. I did not build both.
- Shaka 5.3 reported the date range at once, but no metadata: for HLS it parses `emsg` only with `mediaSource.dispatchAllEmsgBoxes`.

## What the simulator found

Three seeds in five send, repeat and end cues. 1,279 seeds, in ten sets of options, gave one failure, with `--second-failure --low-latency`: a merge lists the open segment's parts under the new name, and I had cleared the breaks with the old name's window. `PartMergeTest.RenamedPartsKeepTheTagsOfTheirBreak` covers it.
The simulator's codec is synthetic, so metadata and input signals have only unit, fuzz and process tests.

# Segments, containers and playlists for real video

## Where a segment ends

A synthetic segment is a count of frames. Real sources have any GOP, and B-frames make decoding order differ from presentation order.
Four independent primaries must still agree, so the ingest node decides and the frame log records it.

- **A fixed 2 s grid** was rejected on paper. A 29.97 fps source has 2.002 s GOPs, so its keyframes leave the grid by one frame every 33 s.
  Each segment instead starts at the previous end and takes the frame count nearest to 2 s. A test with 60,000 frames in millisecond
  timestamps gets 60 frames in every segment, and under 2 ms of total error.
- **Cutting at exactly 2 s in decoding order** can separate a P-frame from the B-frames that it skipped. Transcoded segments would
  then hold other frames than the source's, or carry frames over that a session's end would lose. The cut waits until no reordered frame
  is outstanding, which the timestamps show: the highest presentation time is within the keyframe's offset of the decoding time. With
  three B-frames and an 8.33 s GOP, segments last 2.000 to 2.100 s. An aligned source is unaffected.
- The estimate can be wrong at a variable frame rate, and a segment must end by 2.45 s regardless. A B-frame that then arrives late is
  shown one tick after its successor. That keeps "each frame once" and costs one misordered picture.

A property test with random times and durations found a negative segment duration. A last frame that claims a long duration moves the
next segment's start past the following frames, and a cut before a keyframe then ended that segment before its start. Ends are now clamped.

## Muxing

The fragment header lists every sample, but chunks commit every 200 ms. libavformat's muxer keeps the samples in memory that a checkpoint
cannot hold, so a box writer of about 180 lines builds the header from sample tables in the checkpoint. It also lets the source rendition run
without FFmpeg, so no input can crash it.

Audio and video arrive interleaved. One `trun` per run of samples would need about 120 of them per segment, and holding the audio in the
checkpoint would repeat up to 32 KB in every chunk. A chunk has a second payload instead, which the assembler appends after all first ones.

The source keeps its decoding times and positive composition offsets. hls.js 1.7.5 in Chromium played the source and a transcoded
rendition through a resolution change. On the source with B-frames it reported a hole at the discontinuity and skipped 0.2 s; the transcoded
rendition had none. Negative offsets, as in CMAF, might close the hole. They were not tried.

## Initialization segments

They must be immutable, last as long as their segments, and be available at every node.

| Option | Problem |
| --- | --- |
| A stored object per configuration | Its own replication, backfill, expiry and fetch path |
| `init-N.mp4`, read from segment N | Segment N expires before later segments that use it |
| `init-HASH.mp4`, looked up in the live edge | Gone when the configuration leaves the playlist, 10 minutes early |
| **The configuration in the name** | A name of about 150 characters |

The last has no state. Its cost is that anyone can make a node wrap 1 KiB of chosen bytes in an MP4 header, so the name is validated,
must be canonical, and is served as `video/mp4` with `nosniff`. A test pins the bytes, because caches keep them for a year.

## A bug that a cluster test found

`channel show` gave the wrong reason for an unlisted source. Replicas strip the playlist window from their statuses, so it always
looked empty. Replies to an operator's query now include it.

## A forward timestamp jump

Reading the code showed that a jump on the native protocol advanced the channel's timeline by its whole length. Dates never repeat, so
a jump of an hour put every later session's dates an hour ahead. RTMP and SRT input is normalized earlier, and was not affected.

Refusing such a frame would have ended sessions that work. The gap is instead shortened to 30 s, which exceeds any pause that a session
survives, and stays a discontinuity. The test first expected the gap to begin at the last frame, and failed by 1.45 s: the previous
segment is extended to 2.45 s before the gap begins.

# Inputs that release 0.2.0 showed wrongly

## Problem

Outside checks lost 180 of 270 frames after a 3 s video gap, all five frames of a slideshow, and every open-GOP stream after 20 s. A
session with audio after one without it was fatal in hls.js. Aspect ratio, captions and interlacing were ignored. The tests had counted
frames of one well-behaved generator. `tests/video/` now runs ffmpeg's output through the real demultiplexer, segmenter and worker,
with a takeover every 23 records, and compares decoded pictures (PSNR of at least 33 dB, times within 2 ms) and sound with the input.

## Pauses in the video

0.2.0 declared the video track gone after 2 s, and then dropped pictures until the next IDR frame.

| Option | Result |
| --- | --- |
| Segments with only audio samples | Exact frame counts. A browser's buffered range is the intersection of the tracks, so it skips the audio of the pause, and a long pause never plays. A transcoded segment would not start with a keyframe |
| Repeat the picture at the frame rate | Plays well, but cannot be done for the source, and encodes 30 pictures a second of nothing |
| **Hold frames** | Frames in the log that have a time and audio but no picture. The segmenter cuts them like pictures. A transcoded segment that starts in a pause repeats the picture once |

Hold frames trail the audio by 2 s, since a picture may still arrive for that time. Without audio nothing marks the passing of time, so a
slideshow keeps its times through discontinuities, with no repeated picture.

Things that only the comparison of pictures showed:

- With B-frames, x264 puts the first two pictures after a pause *before* it in decoding order, with composition offsets as long as the
  pause. 0.2.0 zeroed offsets over 5 s, and flushed the decoder at each segment's end. The segmenter now says when a picture may
  still be outstanding, and the transcoder then encodes only pictures before the next decoding time, which no later packet can precede.
- The reorder delay was the last keyframe's offset. That is too large at an open-GOP I-frame and after a pause, so a segment could end
  between B-frames. It is now the least delay seen. When that errs, the segment ends one frame later, by the next frame's time.
- After 1 fps, the first frame at 30 fps was "970 ms early", which counted as a jump and shifted the video against the audio. A
  backward step is now measured from the last frame, not from the prediction.
- A forward step of up to 10 s is a pause, not a jump. Multiplexers interleave by time, so a real step in one track always arrives as a gap.
- libavformat holds the last two pictures of MPEG-TS: a video PES packet has no length, and the parser waits for the next access unit.
  They arrived after the pause, so a slideshow over SRT was 10 s behind its audio, or timed out before its first frame. `NOPARSE` would
  release one of the two and lose the reassembly of ADTS frames. An injected delimiter would take the next picture's timestamp.
  `StreamInput` instead signals an end of input, which flushes both, once every PES packet has ended in padding and either the
  input is idle for 100 ms or the audio has advanced by 250 ms. One picture in 184 fills its last packet exactly, and is still late.

The repeated picture makes finding B2's clip 271 pictures in a transcoded rendition, and 270 in the source. That stays. The contract wants segments of 2 s, and an IDR
frame at the start of each transcoded one. A 3 s pause with audio therefore has a segment that must show something, and the input shows its last picture then too.

That signal ended 1 of 41 SRT sessions after an outage, with "the audio codec is mp3". A loss starts a new demultiplexer, and a pause ended its search for the program tables, so it guessed.
No pause is now signalled before both tables. Of 1,992 offline gaps, 334 were refused before, and none is now. Whether the guess is wrong depends on the data: five earlier versions of the regression test passed without the fix.

## Audio after the last picture

A multiplexer sends some audio after the last picture, and under 0.5 s of it was dropped. It cannot ride on that picture, which has left by then.

| Option | Result |
| --- | --- |
| Hold frames, as for a longer tail | Each clip of a multiple of 2 s gets one more segment, of milliseconds, and a repeated picture. A hold frame also takes the time of a backup's next picture |
| Delay each picture until the next one | A frame of delay at every segment's end |
| **A hold frame at the last picture's own time, which only adds audio** | Chosen. No time, duration or picture changes |

If the last picture completed its segment, as in 1 of 60 broadcasts and most test clips, that frame was at first acknowledged and discarded. No segmenter can know that a picture
is the last, so a segment with both tracks now ends at the next frame, or with the session. The picture is replicated and encoded meanwhile. By construction this adds about one
frame interval to the segment's delay, 33 ms at 30 fps; it was not measured. After a segment that was full or had no audio, trailing audio gets its own segment, which repeats the picture.

## A constant set of tracks

Keeping the previous session's tracks cannot work when the first session is the one without audio: the viewer's SourceBuffer already
exists. So every segment has both tracks. The packager adds them, not the normalizer, so that native clients are covered and the frame
log holds only input. A silent AAC frame is 4 to 30 bytes of zeros and element headers, which needs no encoder in the node. The black
picture is a 60-byte constant, so an audio-only session still starts no worker.

## Recovery points

A takeover decodes from the last but one recovery point, since leading B-frames and a refresh in progress refer to the period before
the last. Wrong guess: that this sufficed for intra refresh. x264 counts `recovery_frame_cnt` in pictures and libavcodec in reference
pictures, so with B-frames the decoder withheld correct pictures, and the rendition was black after a takeover. A replaying decoder now
outputs them.

## Deinterlacing

yadif and bwdif need the next picture, which would add a frame of delay at each segment's end and more state to a takeover, and
libavfilter to each worker's start. Scaling from one field has neither. It halves the vertical resolution of still areas: 540 lines
for 1080i, which only the 720p rendition notices.

## Variable frame rates and the VBV

x264 refills its VBV by a fixed amount per picture. 0.2.0 took that amount from the previous segment's mean frame duration, so a segment
at 30 fps after one at 2 fps had 3.86 Mbit against a cap of 0.54. The encoder is now reconfigured whenever the interval differs from the
nominal one by over an eighth: 0.56 Mbit, of which 0.09 is credit for the interval before the segment's first picture.

## A random sweep

Sixty random combinations of frame rate (1/2 to 60), dropped frames, B-frames, open GOPs, intra refresh, audio and container ran once
through the same comparison, with a takeover every 47 and then every 13 records. Eighteen failed at first, although every chosen case passed:

- A short last segment in a pause had no picture at all.
- A keyframe that is decoded before a pause and shown after it moved the replay's start past the picture that the pause repeats.
- A discontinuity for a pause took the encoder's nominal frame rate from the pause, which changed the initialization segment.
- `skip_frame` from a replay also skipped the end-of-sequence unit that pushes out delayed pictures.
- libavcodec loses the first picture of an intra refresh if its `frame_num` is 0, since it then invents no reference. One column was
  wrong for a whole period after such a takeover. Decoding that packet twice gives it a reference.

All sixty pass now.

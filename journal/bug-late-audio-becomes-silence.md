# Piped fragmented MP4 lost a third of its audio

It came from the journal. `publish --input -` lost 194 of 564 audio packets, with no fault.

## Cause

A fragment stores seconds of video and then their audio, and libavformat cannot seek in a pipe. After 1 s without audio the packager writes silence, which then replaces the late packets.

## Fix

`Mp4Interleaver` orders packets by decoding time. It waits for a track while the index lists unread samples of it, or, for separate fragments, while data keeps arriving, up to 0.5 s.

## Test

`IrregularInputTest.FragmentedMp4KeepsAllItsAudio` failed before the fix.

## Cost

A fragment's pictures wait for its first audio, within 64 MiB.

## Alternatives, mistakes and what remains

Over RTMP and SRT, audio that stops for over 1 s and then arrives late is still replaced. Nothing there tells it from a pause, so keeping it would stall every real pause for as long as audio may be late.

No fix keeps the other promises. A real pause and a delay of 4 s send the same bytes for those 4 s. For the pause, P13 and P7 require the pictures to be saved and listed meanwhile, in segments that have both tracks (VID-6).
P5 then forbids changing those segments when the audio arrives. `ingest/late_rtmp_audio_becomes_silence` stays an expected failure.

A later check of this argument found it exact only for delays of over 5 s, since P13 and P7 together allow 7 s. Waiting that long would save the script's 4 s, but would stall every real pause, and fail at the next second.

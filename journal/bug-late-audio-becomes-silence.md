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

# One packet of private data ended an SRT broadcast

Found by a model that tested video. Output stopped at a 24-byte PES packet of `stream_type` 6, and the session timed out.

## Cause

libavformat probes such a stream, and withholds the packets of all streams until it has 2,500 of its packets or 5 MB in all.

## Fix

A stream is probed with one packet. Streams of an unknown type in the first program map are discarded, since one packet could pass for audio.

## Test

`IrregularInputTest.PrivateDataStreamDelaysNoPicture` failed before the fix.

## Cost

AAC that is declared as private data must be recognizable from one PES packet.

## Alternatives, mistakes and what remains

The first version of the test passed without the fix. It left the pipe idle, and the end of input that `StreamInput` then signals also ends a probe.

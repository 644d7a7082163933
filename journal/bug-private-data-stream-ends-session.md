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

## A regression

The fix turned LATM audio into silence, which two existing cases in `tests/cluster/test_containers.py` found (`latm` and `new_framing`).
libavformat leaves `stream_type` 0x11 unknown until it has probed packets, so that stream was discarded too. `identify_latm_streams` now sets the codec from the stream type.
The new case `latm_single_frame_packets` has one frame in each PES packet. The first suspect, `AacValidator`, was not the cause.
Not tested: a LATM stream with a registration descriptor, and one that a later program map adds on a new PID.

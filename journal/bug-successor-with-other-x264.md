# A successor with another x264 changed the initialization segment

It came from the journal. It was known from reading, and the manual required one x264 version.

## Cause

Each new encoder's `avcC` replaced the rendition's, even within a segment whose earlier pictures needed the old one.

## Fix

The record is constant between two discontinuities. Once an encoder's differs, every keyframe carries its own SPS and PPS.

## Test

`EncoderUpgradeTest.SuccessorWithOtherParameterSetsKeepsTheInitializationSegment` failed before the fix. It alters a checkpoint; two real x264 versions were not run.

## Cost

One field in the checkpoint. It relies on players accepting in-band sets in `avc1`.

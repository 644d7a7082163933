# channel list called a stalled channel live

Found by a model that tested the control plane. It said `live` after 14 s without a segment.

## Cause

The command takes one sample, and a stall was measured between samples.

## Fix

Controllers track when each primary last advanced, and `GET /v1/primaries` gives `stall_ms`.

## Test

`OneSampleOfPrimariesShowsStall` failed before the fix.

## Cost

A controller that has just started needs 6 s to see a stall.

# A continued session misordered B-frames in transcoded renditions

Found by a model that tested the fixes of ingest with real video. After a 14 s stall, transcoded renditions showed `84 86 88 85 87 89`. `source` was right.

## Cause

The timeout must list every acknowledged picture, so transcoders flushed those that waited for B-frames. [The continuation](bug-publish-exits-after-12s-outage.md) then delivered the B-frames.

## Fix

Once picture 88 is listed, 85 can only be late or lost, so the log must not stop inside a group. `vmesh publish` sends a picture only together with its B-frames
(`ReorderTracker`). The node ends no batch early, and does not pause for the pacer, inside a group.

## Tests

`tests/bugs/video/continued-session-misorders-pictures.py` failed before. Six publishers that were cut off for 14 s all stopped at a group's end, and stayed in order.

## Cost and alternatives

A picture waits in the client for its B-frames, as its part or segment does anyway. A group of over 1 s is not held. An outage that begins within the
transfer of a group, or another client that does not group its frames, can still misorder it.

Two alternatives were rejected without a trial. Deferring the pictures needs a last segment without a source picture whenever no continuation comes, which unlists `source`.
Withholding the group's acknowledgement at the node breaks P13 for a client that waits for it.

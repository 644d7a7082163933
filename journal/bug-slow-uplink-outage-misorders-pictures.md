# `vmesh publish` misordered B-frames when it continued after an outage of a busy uplink

Found by a model that tested the fixes of video. After a 14 s outage of an uplink at 1.1 times the bitrate, transcoded renditions showed `0-140 144 141-143 145-359`. `source` was right.

## Cause

The client [sends a group at once](bug-continued-session-misorders-pictures.md), but a slow uplink delivers it frame by frame. The node committed the P-frame, and the timeout made the transcoders output it.

## Fix

`MediaFrame.awaits_next_frame` marks every frame of a group except its last. The node appends a group only when it is complete, and a timeout discards an incomplete one, which the client
sends again. `END` and `channel end` save it, since nothing continues after them. A node holds at most 64 frames or 8 MiB.

## Tests

`video/slow-uplink-outage-misorders-pictures` failed before, in 3 of its 6 channels. `IncompleteGroupTest` guards the node's rules.

## Cost

A P-frame is acknowledged with its last B-frame. The node parses each native H.264 frame twice. An older node ignores the field.

## What has no fix

Once a P-frame is acknowledged without its B-frames, P7 lists it within 15 s, P5 forbids changing that segment, and B-frames that arrive later can only be late or lost. A node cannot withhold the
acknowledgement from a client that does not set the field: P13 gives it 1 s, and that client may be waiting for it. `video/unmarked-group-misorders-pictures` shows this, as an expected failure.
By reading, the same can happen to a group of over 1 s, which `vmesh publish` does not mark, and if the node fails after replicating half of a group and the client reaches no other for 10 s.

Deferring the P-frame in the transcoders was considered again. It would lose that picture whenever no continuation comes.

For the same reasons, a session that times out inside a GOP splits it in `source`. Its first part is listed, and B5 forbids both repeating it and dropping the rest. A player that has the first part decodes
every picture. `video/continued-session-splits-gop` shows the segment without a keyframe, as an expected failure.

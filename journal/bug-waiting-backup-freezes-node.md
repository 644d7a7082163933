# One waiting backup saturated the protocol thread

## Symptom

Found by a model that reviewed the code. 150,000 small frames without a keyframe delayed another channel's playlists by 2.7 s, and sometimes moved its
lease.

## Cause

A waiting publisher was not paced, and each frame scanned the whole buffer for a keyframe and for the log's last picture.

## Fix

Input is paced while it waits, in frames too. `FrameBuffer` indexes its keyframes, pictures and audio, so each search is logarithmic. The comparison
with the log runs at most every 20 ms for new frames, on at most 512 candidates.

## Tests

`BufferedSessionTest.WaitingPublisherIsPaced` failed before. The script `review/waiting-backup-freezes-node` measures the delay.

## Cost and alternatives

The indexes count towards the buffer's 48 MiB, at 64 bytes a packet.

# Slices in separate RTMP messages became separate pictures

Found by a model that tested video. Two slices per picture gave twice as many pictures, all corrupt.

## Cause

Each packet with a slice was taken as a picture.

## Fix

A packet whose `first_mb_in_slice` exceeds the previous slice's continues that picture. Nothing marks a picture's last slice, so joining means waiting for the next picture.
Only the first keyframe waits, or each keyframe if the sender has sent a packet without a slice. Once a picture was continued, all wait. RTMP acknowledges no waiting packet.

## Test

`IrregularInputTest.SlicesInSeparatePacketsBecomeOnePicture` failed before the fix.

## Cost

One frame of delay for such senders.

## Alternatives, mistakes and what remains

If a sender first splits a picture that did not wait, that one picture loses its later slices.

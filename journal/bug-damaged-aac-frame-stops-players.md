# One lost transport packet stopped Chromium in every rendition

Found by a model that tested video. A loss before the SRT sender committed an AAC frame that was joined from two, and the page skipped 6 to 10 s.

## Cause

Only SRT's own losses were noticed, and the ADTS length was trusted.

## Fix

The demultiplexer decodes each AAC frame of MPEG-TS, and drops one that fails. After 50 consecutive failures, or before any success, frames pass, so that the normalizer still names an unsupported format.

## Test

`IrregularInputTest.LostTransportPacketLeavesOnlyDecodableAudio` failed before the fix.

## Cost

One AAC decoder per MPEG-TS publisher, outside the node. Not measured.

## Alternatives, mistakes and what remains

Continuity counters were not used: they also break at each splice of intact files, and miss bit errors. RTMP audio is not checked, since the node loads no decoder.

# RTMP tags without a slice expired another channel's lease

Found by a model that reviewed the code. One tag of 4,000 SEI units and 100,000 delimiter tags blocked the node for over 1.5 s.

## Cause

`H264Reader` split and joined all waiting units for each tag, and `Translator::parse_message` looped until it had a frame.

## Fix

The waiting units are a list of at most 256, which is only appended to. The translator yields after 16 messages.

## Test

`H264ReaderTest.KeepsABoundedNumberOfUnitsForTheNextPicture` and `RtmpTranslatorTest.ReturnsBeforeItHasReadManyTagsWithoutAFrame` failed before the fix.

## Cost

Units beyond 256 or 64 KiB, in packets without a slice, are dropped.

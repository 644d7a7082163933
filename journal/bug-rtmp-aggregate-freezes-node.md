# One RTMP aggregate message froze a node

Found by a model that tested ingest. A 4 MiB aggregate of 1-byte audio tags, with a truncated last tag, blocked the node for 7 to 9 s and took 2.3 GiB.

## Cause

The translator converted all tags at once, and each gave about 27 hold frames. After the error, the server delivered all 6 million in one loop, ignoring the pause.

## Fix

`AggregateReader` returns one tag at a time, so pacing applies inside an aggregate. `parse_message` yields after 16 messages or 16 KiB, also through TLS, and the
frames that a connection's end implies are delivered in time slices. An aggregate's bytes are acknowledged only after its last tag.

The same mistake, a byte limit on something that costs per object, was in four more places:

| Input | Bound |
| --- | --- |
| An audio tag of 500,000 ADTS or LATM frames | 1,024 frames |
| A multitrack tag that repeats one track 256 times | One packet per tag |
| A native frame of two million audio packets, or of unknown fields in a nested message | 8,192 fields, counted before parsing |
| 128 KiB of parameter sets, copied for each tiny IDR picture while a session waits for audio | The 1 KiB limit of `avcC` applies at the first keyframe |

## Test

`RtmpTranslatorTest.ConvertsAnAggregateIncrementallyAndAcknowledgesItOnlyAsAWhole`, `MediaFrameLimitsTest` and
`H264ReaderTest.RefusesAnOversizedConfigurationAtItsFirstKeyframe` failed before the fix.

## Cost

The tags before a malformed one are now saved. Protobuf groups, which the schema lacks, are refused.

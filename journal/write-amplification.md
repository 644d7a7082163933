# Bytes written per byte retained

Not built. This is the arithmetic and the design; nothing here was measured.

## Roofline

A channel retains S = 6 Mbit/s of source and L = 5.25 Mbit/s of ladder. A replica writes:

| Write | Bytes | Per byte retained |
| --- | --- | --- |
| Frames, to the log | S | 0.53 |
| Source chunks, to the log | S | 0.53 |
| Ladder chunks, to the log | L | 0.47 |
| Segment files | S + L | 1.00 |
| Sum | | 2.53 |

Release 0.2.0 measured 2.75; the rest should be partial pages at each sync, snapshots and metadata. A frame must be synced before its acknowledgement, so
30 syncs/s per node are the floor, and each rewrites up to one 4 KiB page: 0.09 for a single channel, and less with several.

| Change | By itself | What it needs |
| --- | --- | --- |
| Source chunks refer to frames | 2.00 | A replica acknowledges a reference only after it has the frames; frames are trimmed only after the source's segment is synced |
| Segments stay in the log's extents | 1.53 | See below |
| Both | 1.00, or 1.2 with the same overhead | |

The goal of 1.4 needs both. Neither alone reaches it.

## Why extents are not a small change

All channels share one log, so that they share each sync. An extent that is also the segment store mixes channels, and is freed only when its last segment
expires. With retention per channel, one 7-day channel pins every extent, and a deleted or moved channel frees nothing, which the disk shares rely on.
One log per retention value, with copying of the rare survivors, keeps both. A segment becomes a list of about 10 to 60 ranges, which the
log's snapshot must index, and backfilled and released segments remain files. Existing disks would then need no conversion: their files expire.

Fewer syncs come with it: each segment file takes two today (file and directory), or 4 a second per channel.

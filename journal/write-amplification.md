# Bytes written per byte retained

Release 0.2.0 wrote each source byte three times, and each ladder byte twice. The goal was 1.4 bytes written per byte retained.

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

## Design

All channels share one log, so that they share each sync. An extent therefore mixes channels, and one 7-day channel could pin all of them.

| Option | Outcome |
| --- | --- |
| One log per retention value, with copying of survivors | Not built: more syncs, and a deleted channel frees nothing until the copy |
| References in the replication protocol | Not built: acknowledgements and trimming would depend on another log |
| References found by content, below the state machines; hard links and holes | Chosen: 595a245 for source chunks, 38c151e for segments |

The storage layer compares each match with synced bytes, and writes what it does not find. A hard link keeps a log file as an extent, and holes free the parts without references.
The disk budget sets a whole log file aside (aa36518). Old disks need no conversion: their plain files expire. [Formats](../docs/formats.md#references) has the layout.

## Result

`tools/video/measure_storage.py`: three nodes and one channel for 40 s, on an 8-core VM with ext4, before frame batching. The first three rows alternate. The device's figure includes
the file system's journal, the logs and etcd. No segment expires in that time. Measurements of each change alone were lost; the table above has the arithmetic.

| | Written by the nodes | By the device | Cold read of a source segment, median ms |
| --- | --- | --- | --- |
| 0.2.0 | 2.70, 2.71, 2.70 | 3.01, 2.96, 3.01 | 3.4, 3.9, 4.0 |
| References | 1.18, 1.18, 1.18 | 1.43, 1.42, 1.41 | 6.3, 5.0, 6.7 |
| **References, prefetched** | **1.18, 1.18, 1.18** | 1.38, 1.45, 1.43 | 5.5, 4.0, 3.0 |
| The same, `--codec h264` | 1.22 | 1.49 | 3.2 |
| The same, `--bitrate 600000` | 1.44 | 1.88 | 0.8 |

The cost is in reads: a source segment has 60 ranges. Prefetching them together recovers most of that, so it stays. Only the guest's cache was emptied, so a physical disk may differ.
Frames under 4 KiB get no references, which the last row shows.

## Review

A model that had not written the change read it for data loss, and found no way to lose acknowledged bytes.

| Risk | Why it is safe | Test |
| --- | --- | --- |
| Power loss between steps | The order is log sync, link, directory sync, reference file. Deletions are synced before space is freed | `PowerLossTest` |
| Extent reuse | None: an extent's name is its random salt, and it stays whole while a log or a store uses it | `SegmentFilesTest` |
| Corruption | Each load checks the digest. Only the segments with the damaged bytes are lost | `SegmentFilesTest` |
| Disk budget | It follows the free space, and still charges output twice | `tests/log/disk_budget_test.cc` |
| Disks of 0.2.0 | Their formats are still read | `tests/cluster/test_upgrade.py` |

Fixed: after the loss of an extent, recovery still reported its segments as stored, so the replica had no reason to backfill them. It now omits them.
Left: a reference file with a corrupt header stops holes in its extents until it is read or expires. That costs only space.

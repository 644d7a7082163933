# Write-ahead log files

## Group commit

Every frame and chunk of every channel on a node needs a sync before its acknowledgement. One thread
writes whatever arrived during the previous `fdatasync` as one batch, with no timer, so an idle log
adds no delay.

25 kB entries for 0.7 s, three alternating runs, on a virtual disk shared with parallel builds:

| Entries in flight | Entries/s | Syncs/s |
| --- | --- | --- |
| 1 (one sync per entry) | 232, 291, 249 | the same |
| 16 | 3,642, 2,497, 6,338 | 312, 200, 474 |
| 256 | 5,222, 6,481, 7,620 | 21, 36, 41 |

A channel with three transcoded renditions appends about 50 entries a second, so without batching
this disk would carry five. With it, the limit is the disk's bandwidth (130 to 190 MB/s here).
Preallocating files would spare the metadata commit in each sync; it has not been measured.

## Telling a torn write from corruption

Only one batch is unsynced at a time. An invalid batch at the end is therefore a torn write, and one
followed by a valid batch is corruption. After corruption the log yields nothing: a prefix would look
like a healthy replica that has forgotten a promise, and the peers hold everything.

Finding "a valid batch after an invalid one" means scanning bytes that include broadcasters'
payloads. Checksums are seeded with a random salt per file and with the batch's offset, so neither a
crafted payload nor an embedded copy of a real batch passes. The batch header has its own checksum,
so the scan hashes 20 bytes per candidate and stays linear.

Applied per file, that rule has a hole: a flipped bit in the last batch of an *earlier*
file looks torn, and recovery would skip synced entries and continue with later ones. Each header
therefore records its predecessor's number and synced size. That also settles two other cases:

- After a failed sync, bytes past the recorded size are ignored, whether or not they reached the disk.
- After corruption, the next file names no predecessor. The damaged files stay until the next trim,
  and cannot invalidate new entries at the next start.

Two cases remain undetectable here, and reconciliation with both peers after a restart covers them:
damage to the very last batch, and a deleted oldest file, which looks trimmed.

## Failures

- A file is never written again after a failed sync, since Linux may mark the lost pages clean.
- Recovery syncs what it reads. After `SIGKILL` the last batch may be only in the page cache, and
  the replica would otherwise report it as durable.
- A sync on a deleted file succeeds. The writer checks the link count after each batch, so emptying
  the data directory of a running node fails the log instead of acknowledging unreachable data.
- A rotation's snapshot is submitted as one batch, and a file whose first batch fails is deleted.
  Otherwise each retry on a full disk would leave a partial snapshot, and consume the space that
  segment expiry had freed.
- The header checksum is verified before the version. In the other order, one flipped bit would read
  as a newer format and stop the node from starting.

The format tests apply every truncation and every single-bit flip to a small file.

# The copy of a recovery's archive stalled the next broadcast

Found by a model that tested [that fix](bug-recovered-segments-keep-one-copy.md) (`operator/archive-copy-stalls-broadcast`). It was its regression.

**How it showed.** With `archive_retention`, and disks that hold one retention period but not two, the broadcast after `channel recover` stalled with `no_disk_space`.

**Cause.** The copy ran while the channel was off air, and so demanded no space.

**Fix.** An archive copies its logs first, and segments only beside every replica's demand. The recovered channel's demand is estimated from the archive's last playlists. An archive also claims no share for going on air.

**Test.** `RecoveryArchiveTest.CopyLeavesSpaceForTheNextBroadcast`.

**Cost.** On such disks the archive keeps fewer copies, and `channel show` lists `replica_backfilling` until it expires. A copy is never given back, so a broadcast at a much higher bitrate can still lack space.

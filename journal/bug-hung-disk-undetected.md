# A hung disk was never reported or replaced

Found by a model that tested storage.

**How it showed.** With one replica's file system frozen, `channel show` had no problem after 126 s. The loss of a second replica then stalled the channel.

**Cause.** Only a failed system call made a disk unhealthy. The backlog limit of 256 MiB was meant to catch a hang, but a replica stops accepting records at 64 MiB, so it was never reached.

**Fix.** `WalQueue::is_stalled` is true once entries have waited for 10 s without any sync. The node then reports its disk as unavailable, and controllers
move its replicas after `replica_timeout`, as for a failed disk. It is no failure of the log: that would write the whole state again each second, into a queue that does not drain, and the
pending writes may still succeed. The time counts from the last sync, not from the oldest entry, so a disk that is only slow is not replaced.

A disk that hangs while nothing is written is noticed 10 s after the next write.

**Tests.** `StalledDiskTest.IsReportedUntilTheNextSync`; `SlowOrIdleDiskIsNotReported` guards against false alarms.

**Cost.** None without the fault.

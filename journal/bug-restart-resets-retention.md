# A rolling restart stopped expiry for a whole retention period

Found by a model that tested storage.

**How it showed.** After the runbook's rolling restart nothing expired for 70 s, at a retention of 60 s. The channel filled its share of the
disk, and its publisher got no acknowledgement for 25 s.

**Cause.** The times at which segments left the playlist were only in memory. A replica that started gave every stored segment a full period.
So did a replica that had backfilled, so replacing three disks in turn had the same effect.

**Options.**

| Option | Result |
| --- | --- |
| Wall-clock times: the files', or those of the rewind history | Rejected: a clock that is ahead after a boot would delete retained segments |
| Elapsed times in the log's header | Kept. Alone, each replica loses its downtime, and a new one knows nothing |
| Elapsed times in the statuses between replicas | Kept. Alone, it fails if all three restart together |

**Fix.** `RetentionTimers` holds the start times. The header stores 128 evenly spaced samples, and is saved with each expiry, and otherwise 128 times per
period. Each status carries four samples at a varying phase, so a new replica's knowledge gets finer over a few seconds. A sample can only
understate a segment's age, so nothing expires early. Time in which all three replicas are down does not count; no segment is added in it either.

Samples are spaced by segment number. Spacing by index would have thinned out the already sparse timers again at each restart.

**Tests.** `RetentionTest.ExpiryContinuesAfterAllReplicasRestartTogether`, `ExpiryContinuesAfterEveryDiskIsReplacedInTurn` and `RepeatedRestartsOffAirNeitherPreventNorHastenExpiry`.

**Cost.** By the sizes of the fields, about 1.5 KB more in the write-ahead log per rendition and segment, and 50 bytes per rendition in a status.
An off-air channel keeps saving headers until its last timer ends. The fields are optional, so the format's version stays. The first
start after the upgrade has no saved timers, and still gives each segment a full period.

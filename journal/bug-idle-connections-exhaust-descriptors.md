# With a low descriptor limit, idle connections stalled a channel

Found by a model that tested clients; 0.3.0 has it too. At an `RLIMIT_NOFILE` of 1,024, idle connections to the viewer and ingest ports took every descriptor, and the replica could open no file for 8 to 17 s. The packaged service has a higher limit.

**Cause.** Only admitted viewers were limited by `RLIMIT_NOFILE`. Refused viewers, four ingest ports and the admin port had fixed limits, which together exceeded the other half.

**Fix.** Each has a share of the limit, and five 32nds remain for files. From a limit of 16,384, nothing changes.

**Test.** `network/idle-connections-exhaust-descriptors`, in CI, failed before the fix. It now peaks at 712 descriptors.

**Cost.** At 1,024 descriptors, an ingest port holds 64 connections.

**Rejected.** Refusing to start would have broken such installations.

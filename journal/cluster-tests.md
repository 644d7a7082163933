# Cluster tests

## Design

- Each test enters its own network namespace with unshare(2), so every cluster uses the same addresses, tests run in parallel, and
  nftables rules cannot leak.
- Tests assert what clients received, never how fast: they also run under ThreadSanitizer on two cores. A fault lasts until two new
  segments have arrived, not for a fixed time, so a takeover must have happened inside it. Delay is the load generator's job.
- The broadcaster sends new random bytes each time it transmits a frame. With identical resends, a node that used a frame from
  before `READY` would go unnoticed.
- Sanitizer reports are collected from `log_path` and from each process's stderr, and a process that is not running at the end
  fails the test. Otherwise the system's own fault tolerance would hide a crash.

## A wrong assertion

The first run failed `test_recreated_channel_reuses_no_url_and_no_key`: `0.seg` of the deleted channel returned 200. The HTTP
workers cache immutable responses for 1 s, and deletion, creation and a five-frame session fit into that second. The test demanded
404 or 410 at once, which nothing promises, since the same response tells every cache to keep it for a year. The promise is that the
URL never gets other bytes. The test now checks that each 200 has the old bytes and ETag, and that every node then answers 410;
it no longer accepts 404.

## Making a deposed primary produce a second version

With `zombie_primary`, the cut-off primary ignored its deposition but logged no second version in 60 s. The first guess was its
input: replicas trim frames once the successor has consumed them. Keeping the frames under the defect did not fix the test. The
controllers' logs showed the other cause: about 4 s into the partition they remove the node from the rendition's candidates, and on
learning that, the node drops the transcoder. The defect now disables both. The test then passed three runs of three.

So a real deposed primary is stopped three times before fencing matters: by its lease, by the reassignment, and by missing input.
The reassignment no longer stops a holder, but its release of a [degraded link](degraded-links.md) does, which failed this test. The defect disables that too.

## The first runs of the whole suite

| Failure | Cause | Change |
| --- | --- | --- |
| 59 tests, with `No space left on device` or a TSan report | pytest kept each cluster, 28 GB per build, mostly etcd's preallocated logs | A passing test deletes its directory |
| TSan races inside FFmpeg and libsrt | They are not instrumented, so their atomic reference counts are invisible | Suppressions for those libraries |
| Leaks in the simulator's defect tests | A queued message owned the connection that owned its queue | The network clears the queues |
| Two transport tests under TSan | Their send loops took over 1 s before the first connection, so frames expired | They connect first |
| The demo, at a load average near 100 | Its encoders starved. It then waited for segments that its viewer never verified | It runs alone. Open: the demo should report a shed rendition instead of waiting 60 s |

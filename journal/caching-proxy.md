# Which requests nginx may collapse

The manual said `proxy_cache_lock on`. A plain playlist reload cannot be cached, so each waiter wakes, after 0.5 s, only to take the lock in turn or to time out after 5 s.

`deploy/nginx.conf` locks only segments and parts, which are the bytes. Blocking reloads are cached but not locked: a lock would add up to 0.5 s to a part's 0.34 s. So every viewer's held reload reaches the node, which is the cost.
`proxy_next_upstream http_503` would move joins off a draining node, but nginx counts it as a failure, so joins of one channel that is off air would take every node out of use.

The test's origin answers only once it holds all 16 requests, so it asserts no speed.

With 100 viewers that poll every 2 s, and 30 ms to the node, the 95th percentile of a reload was 5.06 s with the lock, and 0.07 s with this configuration. Each is one run on a busy host.

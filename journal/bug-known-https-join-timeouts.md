# Past a node's CPU, HTTPS joins time out instead of being refused

**Open.** Known from `cpu_quota_surge --set surges.0.add=45000`. `tests/bugs/history/known_https_join_timeouts.py` shows it, as an expected failure.

- **Trigger:** 150 HTTPS joins a second at a node that runs for a tenth of the time on one core.
- **Got:** no response within 2 s for 1,381 of 1,500, in one run. **Control** (the same joins, no limit): 0 of 1,500.
- **Cause:** a 503 needs a TLS handshake, which is most of a join's cost, so refusing frees almost nothing. The newest connections run first, and the rest wait.
- **No fix was tried.** No HTTP error is possible above the handshake rate. Closing a connection that has waited for over a second would end the wait, but a player cannot tell that
  from a failure, gets no `Retry-After`, and returns sooner.
- **Measured** in the script's run, on a busy host: the viewer threads used 0.35 s of CPU for about 350 handshakes, so 1 ms a join, and the whole node got 0.6 s. The script's 1,500 joins need 1.5 s,
  and its limit allows about 1 s, also for the protocol thread and the encoders. No order or refusal can answer them all. Closing late handshakes would also reset the end of a finite burst, as after a cabinet's loss, that is served today.
- `cpu_quota_cabinet_loss`, which misses P10 for the same reason and sometimes P3 and P9, was not run again: the host had over 30% steal time.

## With the overload manager

A node now [closes connections](overload-manager.md) past its budget of handshakes. In three runs on three cores of a busy host, it answered 571 to 857 joins and closed the rest, but in one run 2 joins got neither within 2 s.
Their cause was not traced, so the script stays an expected failure.

# Draining, removing and rebalancing nodes

## The problem

SIGTERM stopped the event loop, so a planned restart was a crash: every lease of the node ran out its 700 ms. A node could not
leave the cluster, and a new cabinet got only new channels.

## Restarts, measured

`scenarios/rolling_restart.json` restarts each of 12 nodes under 10 channels and 80 viewers. "Loopback" is the same file without
`rtt_ms`, `jitter_ms` and `loss_pct`, and "kill" has `"kind": "crash"`, which is what SIGTERM used to amount to. One run each, on a
32-core machine whose load average was above 100 from compilers. Delays are in ms; the restart columns cover the renditions that
had a role on the node.

| Run | Steady p50 / p99 | Restart p50 / p99 / max | Takeovers |
| --- | --- | --- | --- |
| Loopback, kill | 8 / 41 | 13 / 352 / 700 | 67 expired |
| Loopback, drain | 7 / 32 | 12 / 45 / 45 | 69 handed over, none expired |
| 40 ms round trip, 0.5% loss, drain | 164 / 210 | 171 / 395 / 396 | 59 handed over, none expired |

No run violated a promise. On the slow network the maximum rose by 180 ms. That is close to the 200 ms by which the emulation
delays a lost TCP message, but I did not trace it. The four mechanisms below were not measured separately.

## Choices

- **Move just after a segment ends.** A handover takes about three round trips, and a reconnection somewhat more. At the start of
  a segment nobody waits for those frames, and the successor has 2 s to catch up. The primary stops submitting frames at the
  boundary and releases once everything is committed, so nothing is encoded twice.
- **Readers leave early.** A primary that reads frames from the stopping replica would notice its exit only after 80 ms plus a
  heartbeat, and a relay's subscribers after 150 ms. Heartbeat replies and notices therefore say that the node is stopping.
- **307, not 503, for viewers.** A 503 moves a player to its backup for good, but counts as a refusal, and a player without a
  backup gives up. The redirect exposed that the HTTP workers coalesced HTTP and HTTPS playlist requests, which would have sent one
  scheme's `Location` to the other.
- **SIGTERM writes nothing to etcd.** Marking the node would send a directory change to every node twice per restart, replace
  its standbys, and fail when the control plane is down. `node drain` does write, because it must survive a restart.
- **SIGINT stays immediate**, and `cluster down` sends it: when all nodes stop, nobody can take over.
- **`/readyz` includes reconciliation.** That alone would have hung `cluster up` on a cluster with a channel that needs recovery, which
  can only be recovered once the cluster is up. It accepts the codes `reconciling` and `draining`.

Draining does not move replicas. That would copy ten minutes of segments for a restart of a few seconds.

## Rebalancing

A controller cannot take a lease, and removing the primary from the candidates ends it in mid-segment. So the configuration
carries a handover: an epoch and a successor. I first thought of naming the source node instead of the epoch, which needs no
report. But a request that outlived its controller would then fire again whenever that node regained the lease, which is a
failback. An epoch expires by itself.

A move needs a gap of 25% of the budget, and leaves the target below the source's former load by half of that. The sum of squared
loads then falls with each move, so the process ends. Ten minutes of stability keeps it out of every flap episode.

Controllers choose among all qualifying targets at random, not the least loaded one. They cannot see each other's moves for a
moment, and would all pick the same new node.

The soak then moved six leases at 603 s, with the busiest node at 37% of its budget. Creation accepts an imbalance below 40%, and the rebalancer did not, so it now uses the same threshold.
The random choice was also not enough: controllers that had started together stayed in phase, five moved a primary within 70 ms onto two nodes, and the sixth move corrected that. Their intervals now have jitter,
which makes such a collision rare, not impossible. An owner per target node would exclude it, but a controller can write only its own channels.

## Verification

`vmesh-sim --maintenance` restarts every node, drains one, removes and returns a cabinet, and fails if a lease expires or a segment
gains 250 ms. It then mixes such operations with random faults. Seeds 1 to 300 passed at the first attempt. The profile is behind a
flag because a new share of the draw would change what the regression seeds test.

Peer authorization, which arrived during this work, forbids nodes to send forwarded reports. My answer to the recovery query was
one. Reading the rule found that before a test did; the node now answers with its ordinary report, which cannot speak for others.

Seed 10082, one of 5,000, then found two nodes that redirected a viewer to each other. One drain had just been cancelled and another
started, and each node knew only of its own. A `from=` marker in the redirect would split the coalescing of playlist requests, and
players keep a redirected URL. Instead, a node serves for the first 1.5 s of an operator's drain, which exceeds the report interval.
After SIGTERM it redirects at once, since it exits soon; only two cabinets that stop together, against the runbook, can still loop.

Seed 984 added 283 ms in a replica move, from two waits that needed no timeout. A writer whose append met the new membership waited
40 ms for a probe and 40 ms more to resend, twice. A primary kept reading frames from the replaced replica until it had been silent for
200 ms. Both now act on the membership change itself.

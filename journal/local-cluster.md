# Starting and stopping a local cluster

## Which processes belong to a cluster

Tests and operators restart a process by running its `argv`, so the `pid` in cluster.json goes stale, and the kernel may
give it to an unrelated process. `cluster down` must stop the first and never signal the second.

| Option | Result |
| --- | --- |
| Trust `pid` | Misses a restarted process, and can kill an unrelated one |
| Probe the lock on the pid file | etcd has no pid file. A probe holds the lock for an instant, which can make a starting node exit |
| Compare command lines in /proc | Chosen. One rule for all three roles, because `argv[1..3]` contains the process's own absolute path |

The rule has one trap, found by reading it: a copy of the directory has the original's command lines, so `down` on the copy
would stop the original. The launcher refuses a moved or copied directory.

An empty command line does not mean that the ports are free: the main thread can exit before the others. `down` waits until
the process is gone, or is a zombie with one thread. Zombies count as exited because a container's init may never reap them.

Two clusters in one subnet would answer each other's readiness probes, so the launcher binds each admin address once before it
starts the process.

## Stopping etcd

Three members of etcd 3.4.23, signalled together: SIGTERM took 7.01 s in both runs, because the leader tries to hand over to a
member that is stopping too. SIGKILL took 0.01 s. etcd syncs each write before it answers, so `down` uses SIGKILL for it, after
the controllers have stopped. Nodes and controllers get SIGTERM, which also lets LeakSanitizer run in the tests.

## Partitions without root

The demo must not need root, so `vmesh fault partition` asks each process to drop its own traffic. etcd cannot do that, and is
paused, which its peers cannot tell from a cut. The tests use nftables instead, so that they do not depend on the emulation.
`ss` showed that etcd members connect from 127.0.0.1 whatever they listen on, so a firewall rule on the cabinet's addresses cuts
a member off in one direction only. The pause and kill tests cover its full loss.

## 1,000 nodes

`vmesh cluster up --cabinets 25 --nodes-per-cabinet 40` returned after 25.1 s, and `down` stopped the 1,011 processes in 2.9 s. This
is one run, on 32 cores that other work held at a load average above 200.

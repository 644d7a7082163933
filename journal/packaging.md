# Packaging and the deployment guide

A node starts `vmesh-media`, and `vmesh-bench` starts `vmesh-load`, from its own directory. The programs therefore install
together in `lib/vmesh`, with two links in `bin`. Only this design was built.

| Decision | Reason |
| --- | --- |
| CPack builds the Debian package | It reuses the install rules, and derives the library dependencies |
| The package starts and restarts nothing | A channel stalls if a replica restarts while another is down |
| A purge keeps data and credentials | The package created neither, and the disk may hold a channel's last copy |
| Static users, not `DynamicUser` with `LoadCredential` | A node reads its public certificate again while it runs |
| `KillMode=mixed` | The workers must encode until the node has handed its leases over |
| No start limit | See below |
| `OOMPolicy=continue` | By default systemd stops the node when the kernel kills one worker. From the manual; not provoked |
| No `SystemCallFilter` | In systemd 252, `@system-service` would need additions for the workers' own confinement. Not tried |
| `etcd-server` is only suggested | That package starts its own etcd, and most hosts need none |

## Following the guide on separate hosts

Six four-core VMs with an MTU of 1,500: five cabinets of one host, and an administrator. The VMs' init was not systemd, so each
booted a minimal Debian 12 with systemd 252 as a container on the VM's own network. Their hard limit was 20,000 descriptors, so
`LimitNOFILE=524288` is unverified. Credentials were copied without `scp`. Each step ran once.

| Step | Result |
| --- | --- |
| Install, issue, start | Worked as written. The workers load their seccomp filter inside the unit's sandbox |
| RTMP, RTMPS, SRT, HLS, a join over HTTPS, the dashboard's start | Worked, later also on ports 80 and 443 |
| Upgrade under load | No process restarted |
| `systemctl restart` of each node, controller and etcd member, under a synthetic and an H.264 broadcast | A node stopped in 2.55 s, and was ready after 0.13 to 0.25 s. Every takeover had the cause `drain`; 144 segments verified |
| Add a cabinet, drain, cut off a cabinet with an etcd member, remove a cabinet, revoke a node, all in one broadcast | 417 segments verified. A controller replaced the etcd member 52 s after the cut, inside its unit's sandbox. The old member exited with status 0 when it returned |
| Kill every host at once, with CRLF and a BOM in the three files | All services returned, and both channels continued |
| Purge | Stopped and disabled the services |

What it found:

- Two hosts started without their credentials, by mistake. After five failures in 10 s, systemd gave up for good. A cabinet
  whose address arrives late would need a visit, so the units now set `StartLimitIntervalSec=0`. With that, a node with a wrong
  value in its file started by itself once the file was corrected.
- A revoked node, which no peer answers, keeps answering 200 on `/readyz`. That follows from serving while every controller is
  down, but the runbook claimed that `not_ready` detects it. The guide now says what a health check misses.
- `vmesh watch` on an H.264 channel reported `bad_playlist`, and `cluster status` at a node's port `not_found`. Both now name the cause.
- The native broadcasts of this run were believed to use TLS, and did not: see [input files](input-files.md).

A second installation used `git clone`, `./run build` and `sudo cmake --install build` as an ordinary user of another Debian 12 tree.
With the checkout deleted, the README's commands and both demos passed.

## The runbook and the alerts

The procedures ran command by command on a local cluster, which Prometheus 2.42 scraped with every `for` shortened to 3 s. All 17
rules evaluate, `promtool` accepts the rules and both processes' metrics, and none fires on a healthy or a drained cluster. The six
for lost quorums, replicas, nodes, etcd members, repair and scrapes fired on their faults; the other eleven were not provoked.

The runbook says to restore etcd's quorum, but `cluster status` then showed a dead member as `up`: controllers probed the members only
after a successful read. They now also probe after a failed one, and act on nothing that they learn that way.

## Replacing the authority

The three steps of `docs/security.md` ran on a local cluster of four cabinets, for both authorities, under a broadcast and an HTTPS
viewer: no lease expired, a channel could be created after each step, and the old administrator's credentials failed at the end. The
earlier text had a trap. `credentials issue` replaces `ca.pem`, so copying its whole output in step 2 removes the old authority too early.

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
| `OOMPolicy=continue` | By default systemd stops the node when the kernel kills one worker. See below |
| No `SystemCallFilter` | In systemd 252, `@system-service` would need additions for the workers' own confinement. Not tried |
| `postinst` copies the files of `/etc/vmesh`, which are not conffiles | Every host edits them. The first change to an example would have made dpkg ask on each host whether to replace its identity |
| `etcd-server` is only suggested | That package starts its own etcd, and most hosts need none |

## Following the guide on separate hosts

Six four-core VMs with an MTU of 1,500: five cabinets of one host, and an administrator. The VMs' init was not systemd, so each
booted a minimal Debian 12 with systemd 252 as a container on the VM's own network.
Credentials were copied without `scp`. Each step ran once.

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
  down, but the runbook claimed that `not_ready` detects it. See [readiness](readiness.md).
- `vmesh watch` on an H.264 channel reported `bad_playlist`, and `cluster status` at a node's port `not_found`. Both now name the cause.
- The native broadcasts of this run were believed to use TLS, and did not: see [input files](input-files.md).

A second installation used `git clone`, `./run build` and `sudo cmake --install build` as an ordinary user of another Debian 12 tree.
With the checkout deleted, the README's commands and both demos passed.

## What those hosts left open

Four hosts were minimal Debian 12 trees that booted systemd 252 under `systemd-nspawn`, on a bridge of one busy machine. Its hard limit of 20,000
descriptors and its version 1 memory controller cannot test two settings, so one host also booted Debian's Linux 6.1 in QEMU, with a node and no cluster.

| Check | Result |
| --- | --- |
| Native ingest over TLS | Port 7443. The key is in none of the client's writes, and in one with `--no-tls`. An unknown authority gives `bad_certificate` |
| The SRT gateway inside the unit's sandbox | `landlock_restrict_self` returns 0, and segments are saved. In QEMU the gateway starts without its warning |
| SRT with the passphrase | ffmpeg 5.1 and OBS 29.0.2 publish with the printed URL, also with `require_encrypted_ingest`. ffmpeg's packets hold the stream id, and neither the key nor x264's version string |
| `LimitNOFILE` (QEMU) | The node has 524,288 descriptors |
| `OOMPolicy=continue` (QEMU) | The kernel's OOM killer ends the gateway, and the node keeps its pid. With `stop`, systemd restarts the node |
| `/readyz` | 200 at all nodes through 20 s without etcd and controllers. A revoked node answers 503 after about 6 s, and after its restart |
| Upgrade from 24d3b31 by the runbook, twice, with the old `publish` and `watch` over TLS | No violation in 129 and 123 segments. A restart takes 2.6 to 2.7 s, and readiness 0.1 to 0.2 s more. The second run also had an H.264 broadcast, and followed a downgrade |

The first attempt at the `stop` control also left the node running. It followed the `continue` run in the same boot, and systemd logged no kill, probably
because it compared the new cgroup's count with the old one's. After a new boot it behaved as documented.

In the second upgrade every takeover had the cause `drain`. In the first, one node's three leases expired 2 s after the last restart, of another node, and
two nodes reported starved encoders, which paused 720p. The machine's load average was above 100 a minute later; starvation is the likely cause, and is not proven.

Copies of the two example files (25 each) and of a scenario (49), with other encodings, line ends and common typing errors, were all either accepted, or refused with the line or the key. They needed a command that reads
a configuration without starting a node, as does an operator before a restart: that became `--check`.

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

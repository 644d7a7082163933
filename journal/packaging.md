# Packaging

A node starts `vmesh-media`, and `vmesh-bench` starts `vmesh-load`, from its own directory. The programs therefore install
together in `lib/vmesh`, with two links in `bin`. Only this design was built, and nothing was timed.

| Decision | Reason |
| --- | --- |
| CPack builds the Debian package | It reuses the install rules, and derives the library dependencies |
| The package starts and restarts nothing | A channel stalls if a replica restarts while another is down |
| Static users, not `DynamicUser` with `LoadCredential` | A node reads its public certificate again while it runs |
| `KillMode=mixed` | The workers must encode until the node has handed its leases over |
| `etcd-server` is only suggested | That package starts its own etcd, and most hosts need none |

The package builds, the tree of `cmake --install` carries a stream, and both example TOML files start their process with CRLF and
a BOM. Untested: installing the package, starting the units, and following the deployment guide on separate hosts.

# etcd keeps a revoked controller's open connections

**Open.** It remained after a model fixed [new connections](bug-revoked-controller-writes-etcd.md), whose entry has the details. `tests/bugs/network/etcd-keeps-revoked-connection.py` shows it, as an expected failure.

- **How it shows:** a write succeeds on a connection that was opened before the revocation.
- **Cause:** etcd reads its revocation list only in a handshake. A restart of each member closes the connections.
- **Why it has no fix:** none was built. A controller cannot restart a member that runs as another user, and a check of each request needs etcd's users and roles.

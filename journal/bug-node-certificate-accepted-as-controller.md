# Commands accepted a node's certificate as a controller's

Found by a model that tested the network and credentials.

**How it showed.** A server with a revoked node's certificate answered at an `--address`. `cluster status` printed its
node list, and `publish` sent the stream key in clear text to the ingest port that it named.

**Cause.** Each call site of `AdminClient` chose whether to require a role, and only changes, backups and revocations did.
Reads were thought harmless, but `publish` takes its destination from one.

**Fix.** Every request passes through `AdminClient::restrict_servers`, which sets the role (`node` for `channel show`) and
the [revoked ids](bug-revoked-controller-answers-cli.md). One request has no role: the probe that asks whether the addresses
of `channel show` are nodes. It uses only the status 404.

**Test.** `AdminClientTest.RefusesTheCertificateOfANodeAtTheAddressOfAController`.

**Cost.** None.

# A clock that was behind kept controllers out of etcd

Found by a model that tested the network and credentials.

**How it showed.** With etcd's clock two days before the issue of a controller's certificate, `cluster up` timed out.

**Cause.** vmesh ignores the start of validity, but etcd checks it, and certificates began one day before their issue.

**Fix.** Authorities and certificates are valid from 1970. Those issued earlier keep their dates until they are [rotated](../docs/security.md#rotation).

**Test.** `TlsContextTest.IssuedCertificatesAreValidForAClockThatWasReset`.

**Cost.** None.

# `node --check` accepted an HTTPS chain whose intermediate certificate had expired

Found by a model that tested an [earlier fix](bug-check-accepts-expired-certificate.md); 0.3.0 has it too. The check exited 0, although `openssl verify` rejected the chain. A leaf that was not yet valid also passed.

**Cause.** The check, the reload and the expiry metric read only the leaf's dates.

**Fix.** All three read every certificate of the file. A reload still takes such a chain if the current one is invalid too: clients can bypass an expired cross-signed certificate, and refusing that renewal would let the leaf expire.

**Test.** `network/check-accepts-expired-intermediate` failed before, and passes. `TlsContextTest` guards the check, the reload and the metric.

**Cost.** A superfluous expired certificate fails `--check` and raises the expiry alert, until it is removed from the file.

**Not changed.** `/readyz` stays 200 with an expired certificate, as documented. Nodes often share one, so a health check would take HTTP, RTMP and SRT out of the DNS name at every node at once.

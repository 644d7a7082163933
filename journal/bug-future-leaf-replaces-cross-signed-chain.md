# A certificate that was not yet valid replaced a working one with an expired cross-signed issuer

Found by a model that tested [the check of the whole chain](bug-check-accepts-expired-intermediate.md), which caused it.

**How it showed.** HTTPS worked, since clients bypassed the expired certificate. A renewal that started the next day was installed at once, and clients refused it.

**Cause.** A reload skipped every check unless the whole current chain was valid. Before, a valid leaf had sufficed.

**Fix.** A valid leaf is also never replaced by an invalid one.

**Tests.** `TlsContextTest.KeepsAValidLeafWithAnExpiredIssuerWhileTheRenewalIsNotYetValid` failed before the fix. `network/future-leaf-replaces-cross-signed-chain` showed it.

**Cost.** None.

# `node --check` accepts an HTTPS chain whose intermediate certificate has expired

**Open.** Found by a model that tested the latest fixes. No fix has been tried yet. `network/check-accepts-expired-intermediate` shows it, as an expected failure.

- **Seen:** it prints "The settings and credentials of c1-n1 are valid." and exits 0, although `openssl verify` rejects the chain.
- **Promise:** CFG-3.
- **Trigger:** `https.pem` has a valid leaf and an expired intermediate. A leaf that becomes valid only in 3 days also passes (seen once, not in the script).
- **Cause:** `TlsContext::check_files` tests only the leaf's `notAfter`.
- **Frequency:** 4 of 4. **Control:** with a valid intermediate, both `openssl verify` and `--check` pass.
- **0.3.0:** yes.
- **Rank:** 2, at the low end.

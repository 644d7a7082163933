# The expiry metric ignored the authority

Found by a model that tested the operator's tools.

**How it showed.** With an authority that had two days left, `credentials issue` and `vmesh_credentials_expiry_time_seconds` both gave 825 days. No alert would have preceded the failure of every handshake.

**Cause.** Both read only the holder's certificate.

**Fix.** Both take the earliest expiry in the verified chain. Shortening new certificates instead would not have helped those already issued.

**Test.** `tests/bugs/storage/authority-expiry-unreported.py`.

**Cost.** None. `credentials issue` now fails with an expired authority.

# A certificate that was not yet valid replaced a working one

Found by a model that tested the network and credentials.

**How it showed.** After a renewal whose validity began the next day, viewers' handshakes failed. `node --check` also accepted an HTTPS key of mode 0644.

**Cause.** A reload checked only the expiry, and only the cluster's credentials had the permission check.

**Fix.** Both kinds of key share `check_key_permissions`. A reload keeps a valid certificate while the new one is not yet valid. Refusing it once would not do: reloads followed only changes of the files'
content, so the renewal would never have been used. A failed reload is now repeated every 2 s, and reported once. If the clock precedes the certificate in use too, the clock is
wrong, and the renewal is accepted.

**Tests.** `TlsContextTest.KeepsItsCertificateWhileTheRenewalIsNotYetValid`, `TlsContextTest.RefusesAKeyThatEveryUserCanRead`.

**Cost.** A node whose HTTPS key is world-readable no longer starts. The changelog has the upgrade step.

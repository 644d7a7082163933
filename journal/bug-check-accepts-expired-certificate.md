# `node --check` called an expired HTTPS certificate valid

Found by a model that tested clients; 0.3.0 has it too. A running node keeps its old certificate, so the check approved a restart that replaced a working one with the expired one.

**Cause.** `--check` loaded the files as a start does, and a start accepts an expired certificate so that the node's other duties do not depend on it.

**Fix.** `--check` applies the reload's test of expiry too. A start still accepts the certificate.

**Test.** `network/check-accepts-expired-certificate`, in CI, failed before the fix.

**Cost.** None.

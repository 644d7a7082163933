# `cluster restore` applied part of a backup that it refused

Found by a model that tested the operator's tools.

**How it showed.** A file with an invalid channel got `bad_backup`, but its ids were already revoked, which is permanent, and its nodes added. A `state` of the wrong JSON type printed the parser's exception.

**Cause.** The command sent revocations, then pages of nodes, then pages of channels. Controllers validated one page at a time.

**Fix.** The command first checks the whole file with the controllers' own function. [Another cluster's backup](bug-foreign-backup-adds-entries.md) is refused at the same step.

**Tests.** `operator/refused-backup-is-partly-applied` and `test_refused_backup_adds_no_node_channel_or_revocation` failed before, and pass.

**Cost.** A restore reads the store once more.

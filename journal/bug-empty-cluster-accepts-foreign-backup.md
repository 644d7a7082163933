# A cluster that has never had a channel accepts another cluster's backup

**A [stated limit](../docs/limits.md#limits-of-the-design).** It remained after a model fixed [the restore into other clusters](bug-foreign-backup-adds-entries.md), whose entry has the details. `tests/bugs/operator/empty-cluster-accepts-foreign-backup.py` shows it, as an expected failure.

- **How it shows:** `cluster restore` adds the other cluster's channels.
- **Cause:** only a cluster that has had a channel checks the backup's origin.
- **Why it has no fix:** a rebuild after the loss of every disk can have exactly the same cluster, file and command.

# A confirmed backup reverted at a power loss

Found by a model that tested the operator's tools.

**How it showed.** `cluster backup` exited 0. After a power loss of the administrator's disk, the file was the previous backup.

**Cause.** `security::replace_file` synced the file, but not the directory after its rename. Only the revocation store did that itself.

**Fix.** The function syncs the directory, which also covers the keys of `credentials create-authority`.

**Test.** `tests/bugs/storage/backup-lost-at-power-loss.py`, which drops unsynced writes.

**Cost.** One more sync per file.

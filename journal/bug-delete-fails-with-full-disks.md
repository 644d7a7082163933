# `channel delete` fails if two of three cabinets have full disks

**Open.** Found by a model that tested the running system. No fix has been tried yet. `tests/bugs/storage/delete-fails-with-full-disks.py` shows it, as an expected failure.

- **A user sees:** Exit status 1: `etcd has the change, but nodes in two cabinets did not save it within 19 s`.
- **Trigger:** Another file fills the file systems of two of three nodes. The channel has no segments; one with segments was not tried.
- **Cause:** `ChangeSync` waits for `DirectorySaved`, and `DirectoryStore::try_write_snapshot` needs space for a new file.
- **Runs:** 2 of 2.
- **Control (1 run):** With one full disk it succeeds.

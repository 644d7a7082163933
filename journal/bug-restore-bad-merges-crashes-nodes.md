# A restore accepted a merge without logs

Found by a model that followed up leads from reading. A backup was edited, with a recomputed `sha256`. After its restore, one viewer request ended any node.

## Cause

`find_entry_error` did not check `merges`, and `core/merges.cc` indexes `Merge.logs` by log number.

## Fix

Backups and uploads are checked for each field that nodes index or compute with: merges, archives, survivors, the replica sets, renditions, codec, retention, generation and lifecycle.
So are the fields that are constant for a stored id. A backup is also refused for a repeated or foreign id, and for a version that would exhaust the eras.

## Test

`RefusesBackupThatNoControllerCanHaveWritten` failed before the fix, at its first case. The reproduction passes.

## Cost

Each step of a restore scans the stored channels for their ids.

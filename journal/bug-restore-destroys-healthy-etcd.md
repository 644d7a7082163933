# A local restore left a cluster that could not start

Found by a model that tested the operator's tools. Two of the cabinets with an original etcd member had been removed. `cluster restore` moved the healthy replacements away, and the last original member waited for peers that no longer existed.

## Cause

`replace_etcd` reused the original `--initial-cluster`, and ran [without need](bug-restore-undoes-recent-change.md).

## Fix

`configure_new_etcd` adds members in the remaining cabinets, gives all three a new token, as the runbook requires, and updates the controllers' `etcd_endpoints`.

## Test

`test_restore_replaces_the_etcd_members_of_removed_cabinets` fails with release 0.3.0, although there already at its revocation. The reproduction passes.

## Cost

None known.

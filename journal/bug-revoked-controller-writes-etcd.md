# A revoked controller could write to etcd

Known from earlier runs; a model that tested the known limits reproduced it. `/v3/kv/put` with the revoked controller's `etcd-identity.pem` got 200.

## Cause

Nothing told etcd of a revocation.

## Fix

etcd's `checkCRL` reads a file at each handshake, compares serial numbers, and verifies no signature. A certificate of etcd's authority now has a digest of its id as its serial number, so a list of ids
gives a revocation list without the authority's key. Each controller writes it for the member on its host, whose client and peer ports use it. A missing file would refuse everybody, so it is created before etcd starts.

A registry of random serial numbers was rejected: the holder of the key could delete its entry.

The local launcher adds the flags, the setting and a new certificate at the start of a process that lacks them, so a directory of 0.3.0 is covered too.

## A failed attempt

The first version was reverted. It created the lists at the top of the cluster's directory, where a refused `cluster up` left them, and it changed only new directories.

The second [never emptied the list](bug-rebuilt-cluster-keeps-etcd-revocations.md).

## Test

`network/revoked-controller-writes-etcd` and `network/upgraded-etcd-ignores-revocations` failed before, and pass. `test_upgrade.py` covers an earlier directory in CI. The changed systemd units were not run.

## Cost

A renewed certificate repeats its serial number. One more file and setting.

## What remains

**Open:** etcd keeps open connections, since it reads the list only in a handshake. `network/etcd-keeps-revoked-connection` is the expected failure, and a restart of each member closes them.
No fix was built. A controller cannot restart a member that systemd runs as another user, and checking each request would need etcd's users and roles, with a secret for each controller.

Certificates of 0.3.0 have random serial numbers. A member whose controller is off or revoked learns no further revocation.

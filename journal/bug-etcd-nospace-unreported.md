# etcd's NOSPACE alarm was not reported

Found by a model that reviewed the code. Rotation and repair stopped, with 160 to 245 proposals a second, and no log entry or metric showed why.

## Cause

`write_entry` reported every error as a conflict, which is retried at once. The `errors` of `maintenance/status` were ignored.

## Fix

After a refusal a controller writes nothing for 2 s, and a waiting request gets 503 with etcd's message. The key is still read again, because such a transaction may have committed. Alarms appear as the event `etcd_alarm`, the metric `vmesh_etcd_alarms` and an alert.
They do not count against a member's health, so none is replaced. `/readyz` stays 200: otherwise `cluster up` would stop the etcd that the operator must repair.

## Test

`DistinguishesConflictFromRefusalForLackOfSpace` raises the alarm in a real etcd, and `PausesAllWritesAfterRefusal` checks the backoff. Both use new fields, so neither ran on the old code.
The reproduction showed the bug, and passes now.

## Cost

None known.

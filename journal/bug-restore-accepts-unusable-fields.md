# A restore accepted unusable addresses, keys and counters

A model found it by reading. `/v1/restore` answered 200 to eleven kinds of edited entry: among them a repeated node, a controller's id, port 65536, an empty key hash, a repeated candidate, and counters that the next change would overflow.

**Cause.** The [earlier check](bug-restore-bad-merges-crashes-nodes.md) covered only the fields with which nodes index.

**Fix.** `Restoration` refuses them with `bad_backup`. Uploads are not checked further, because a refused upload would drop a live channel.

**Test.** Each case of `StoreOrderTest.RefusesBackupWithUnusableAddressKeyOrCounter` failed before.

**Cost.** None. An edit to another plausible value cannot be detected.

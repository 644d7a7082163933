# Upgraded nodes deleted segments after 600 s

Found by a model that tested the operator's tools.

**How it showed.** Nodes of 0.2.0 had `retention=1h`. After the upgrade they ran for 630 s without controllers, and four of ten segments answered 410.

**Cause.** A channel of 0.2.0 has no retention until a controller assigns one. Until then `get_retention` returned the built-in default, where 0.2.0 had used the node's setting.

**Fix.** Everything that deletes on a node uses the node's setting until then, if that is above the default. The first attempt also used a lower
setting, as 0.2.0 did. `ReplicaTest.RetentionSettingOfOneNodeDeletesNothing` caught it: peers adopt the earliest expiry, so one node would delete all copies.

**Test.** `RetentionTest.ChannelWithoutRetentionUsesTheSettingOfItsNode`.

**Cost.** None.

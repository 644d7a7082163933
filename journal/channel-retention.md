# Retention belongs to the channel

## Problem

Replicas adopt each other's retention floor, which a restarted or new replica needs, since it does not know how old its segments are.
With `retention = "1s"` on one node, that deleted all three copies. A controller's `archive_retention` could shorten other nodes' data too.

## Options

| Option | Why not |
| --- | --- |
| Adopt a floor only from a quorum | The misconfigured node still deletes its own copy, silently |
| The longest setting of the three replicas | One node can then fill the others' disks, and must remember the value while its peers are down |
| Store it in the channel, and ignore or refuse the node key | A fleet that ran 0.2.0 with 30 minutes loses data at the upgrade, and one with 60 s fills its disks |
| A controller setting as the default | It is again one process's setting that decides |
| **Store it in the channel; the default is the median of the nodes' settings** | Chosen |

The median keeps every uniform 0.2.0 configuration working with no step, and one rule serves both new channels and old records. Nodes that have not
registered a value count as the highest, so nothing is assigned until most of the fleet is upgraded; until then 600 s applies, from the restart.
The archive keeps the time at which a segment left the playlist and not its deadline, so a late assignment also covers earlier segments.

The simulator now runs one node with 1 s in every seed.

Other node settings were read for the same effect. `max_backfill_lag` trims only the node's own frames, and never the source's. `session_timeout` can end
a session whose lease is vacant, which saves its frames. Neither deletes a segment.

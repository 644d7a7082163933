# The dashboard

## Problem

An operator needs owners, live edges and failovers of 3,000 channels on 2,400 nodes. No process knows them: leases live at each
channel's replicas, and `channel show` asks those.

## Where the data comes from

| Option | Verdict |
| --- | --- |
| `channel show` for every channel | 9,000 replica queries per refresh |
| `channel show` for the visible rows only | Cannot sort problems first, and misses failovers elsewhere |
| The candidate order in etcd | Lags, has no live edge, and stops when etcd does |
| The reports that primaries already send to controllers | Chosen. Three more fields per report, and one request per controller |

A controller knows only the primaries of its own cabinets and shards, so the command merges all answers. The highest epoch wins, which
also hides a deposed primary that still reports. A failover is an epoch that rose between polls. Controllers could log those themselves,
but they forget a report after 3 s, and their shards move when a cabinet fails, which is when the log matters.

## Where the page is served

The first plan was the controller's admin port. That port needs admin credentials, which a browser cannot present without importing
them, and the page would die with that controller's cabinet. `vmesh dashboard` holds the credentials and serves on loopback.

A check of the `Host` header would stop DNS rebinding, but not another user of the machine. A random token stops both.

## Rendering

The browser gets the whole snapshot, and filters it. It renders 50 channel rows and every node. Replacing the elements each second would
lose focus, text selection and tooltips, so the page patches the existing ones.

Against mock controllers with 2,400 nodes and 3,000 channels, a snapshot is 1.8 MB, the command uses 0.17 cores, and the page 66 ms of each second.
The cost inside real controllers at that size is not measured. On 18 real nodes, a failover appeared 2.2 s after the cut.

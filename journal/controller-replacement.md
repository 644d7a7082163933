# Replacing lost controllers

## The problem

Local clusters ran a controller in the first eight cabinets. Losing those eight, 120 s apart, left none, and with them went the
only processes that can host a new etcd member.

## Options

| Option | Cost |
| --- | --- |
| Nodes start a controller process when too few are alive | A node needs a controller's credentials, and an election without a controller |
| One in every cabinet, of which eight are active | A dormant one must still poll etcd and hear the active ones, to know when to wake. That is most of the cost of an active one, plus a second state and its races |
| **One in every cabinet, all active** | Summaries go from each controller to every other |

Controllers have no state, and rendezvous hashing already moves a silent one's shards after 2 s. With all active, "replace" needs
no new mechanism. The bytes that a controller receives do not grow with their number, because the summaries partition the
fleet; only the messages do.

Idle local clusters with one node per cabinet, over 10 s, one run each on a busy machine:

| Controllers | CPU of one controller | CPU of all three etcd members | `cluster up` |
| --- | --- | --- | --- |
| 8 | 0.8% of a core | 31% | 0.7 s |
| 60 | 2.1% | 83% | 9.3 s |

The cost is mostly etcd's, from each controller's polling. Under one core for 60 cabinets is acceptable. At several hundred
cabinets, controllers should poll less often.

## What it exposed

A node tried the controllers one by one, 500 ms each. With many lost ones in its ranking, that walk outlasts the 4 s
`node_timeout`, and a healthy node is marked down. After two silent controllers it now probes all, and takes the first that
answers. `ControllerLossTest` loses 13 of 16 cabinets, and requires that no other node is marked down.

# Relay tree and failure detection

## Problem

A segment must reach thousands of nodes without loading the primary, cross each uplink once, and
survive a silently dead relay inside a failover budget of 1 s, of which the lease takes 700 ms.

All figures come from `tests/delivery/`: real state machines on a simulated network with 1 ms one-way
delay in a cabinet, 5 ms between cabinets, and no bandwidth limit. Options without figures were
rejected by reasoning and not built.

## Options for detecting a dead source

- **Heartbeats per subscription.** Detection in 150 ms needs about 20 messages a second per source and
  rendition, where renewals need 1. Almost all would be sent between segments, when nothing is due.
- **Segments on both paths.** No detection, but twice the uplink bytes.
- **Notices on two paths, segments on one (chosen).** The second notice is the failure detector, and
  runs exactly when a segment is due. A probe covers a source that dies between notice and push.

| Case | Result |
| --- | --- |
| No fault, 20 cabinets of 4, every node watching | Under 20 ms; one copy per uplink per segment |
| Each relay and replica in turn dies as a segment is saved, 11 cabinets of 3 | Worst 82 ms |
| The relay dies between its notice and its push | 223 ms |
| Cold playlist and segment requests while each of 12 cabinets in turn is isolated | Worst 86 ms |

The 82 ms is mostly the lag tolerance of 50 ms plus a round trip. It is not smaller because replicas
commit at different times, and each false alarm sends a segment across an uplink twice.

A notice also states the first segment that its sender will push. Without that, a node that has just
moved its push cannot tell whether a segment is on its way, and either fetches a duplicate or waits for
a timeout.

## Cycles

The order of two cabinets depends only on their names and the channel, so directories that disagree
cannot form a cycle across cabinets. Inside a cabinet a request carries the sender's tier, and a node
refuses it unless its own tier is lower.

**Bug.** The first version made that check inside the stream object. Creating the stream subscribed it to
its own sources, so three nodes that each took the others for relays recreated each other's streams
forever: 108 messages in 2 s, 20 s after the last viewer. No request cycled, but demand did.
`FormsNoCycleWhenNodesConsiderEachOtherRelays` found it, because it also asserts silence. The check
now precedes any state.

## Epochs are not enough

The plan was to accept a push whose embedded live edge has a current epoch. But a node learns an epoch
only when that epoch changes the playlist, up to 2 s after the takeover, or never while it is cut off
together with the old primary. In that time a deposed primary's version would pass. A push must
therefore echo the random token of a subscription, and subscriptions lead only to replicas' committed
output. The epoch check remains as a second fence.

## Known costs

- A push copies the body once per subscriber, because a message owns its bytes.
- A segment is sent only once it is saved. [Pushing chunks ahead](chunk-push.md) was measured and removed.

# Placement: one node per ladder, zones, and budgets for what is on air

## All primaries of a channel on one node

Each node with a primary needs the frames, and a liveness session with each replica. Four primaries on four nodes and the ingest node made 15 sessions; on one node there are 6. H.264 already shared a node for its
decoder, so the change was to treat every rendition so, the source too. Standbys are still chosen one by one, so takeovers spread.

It costs granularity. A ladder is 0.91 cores where the largest rendition was 0.49, so 75 channels on 60 nodes give some nodes 1.82 cores instead of at most 1.57. On 1,000 nodes with 1,250 channels, 276 of 5,000 first
standbys then move once, off the nodes that received a second ladder. After that, no cabinet's loss takes a node above 70% of its budget.

A channel with one encoder is never split. Splitting off its source relieved no node, and caused regroupings later, which several controllers did at once. In one overload test, three equal channels then shared a node.

Repair used to undo the grouping off air: each rendition's first healthy standby became its first candidate, on four nodes. An off-air channel is now regrouped at once, which costs no epoch.

## Off-air channels

1,000 off-air channels split 781 ladders, because each counted as if it were encoding.

| Option | Verdict |
| --- | --- |
| Count only channels on air | A service creates its channels first and starts them later, as the main job does. Every node then looks empty, and the start of 3,000 channels meets a random placement |
| Use the nodes' reported encoder cores | They say nothing about takeovers, and a controller has the reports of only its own channels and cabinets |
| **Two loads per node: on air, and of all channels** | Chosen. The first decides what fits. The second balances, and also has to fit while the fleet could carry all channels at once |

The channel's record says whether it is on air, so that every controller's model agrees. That is one write per start, and one 30 s or more after the end.

An even placement can still meet five starts on one node. The node runs what it can and hands over by itself, as before. The owner of its cabinet then moves whole ladders, one at a time: with each channel's
own owner deciding, all five would leave at once. It acts only in the 15 s after a start, because a move after a takeover would be a second stall, which P17 counts as a failure.

## Uplinks

A primary sends three copies of its rendition. The source's bitrate is unknown at creation, and counts as twice the top rendition.

An absolute limit fails where all uplinks are small, or where 100,000 off-air channels exceed them all: every node is over, and the criterion hides those below it. So a node is avoided only if it is also twice as full as the mean.

**Wrong guess:** reserving only the takeovers from one zone, as for CPU. A 5 Mbit/s node is idle, so it attracted standbys from every zone, and second standbys reserved nothing. After one cabinet's loss it ran three renditions.
Every standby now reserves its uplink.

## Zones

The default zone is the cabinet, so there is one code path. A cabinet is a hard constraint, and a zone the first of the soft ones. The CPU reserve for takeovers is per lost zone.

With three zones and one lost, P19 wants three copies, so two share a zone. Those two would be a quorum, and the zone's loss would then take acknowledged frames.

| Option | Verdict |
| --- | --- |
| Stay at two copies | Breaks P19 |
| Require two zones of every quorum | The lone replica could not be replaced if its node failed, since the joint phase needs the old quorum |
| Look zones up in the directory | Nodes would disagree while a zone is renamed, and a cluster that gains zones would stall on one cabinet's loss until its channels have spread |
| **The membership lists the pair, and only a commit needs another member** | Chosen. It only narrows the sets that commit, so the model is unchanged |

The price is in P30: in that state, the loss of the lone replica's node stalls the channel until it is replaced.

With three equal zones, standbys can use two thirds of the cabinets, which is 1.5 times the even share before any rounding. If a zone has more than a third of the cabinets, the zones outrank P17's bound.

## The protocol level

It is a key of its own, since it belongs to no record. It needs no stamp: it never falls, so the highest copy wins, and every report carries it. A controller takes it from a node only if every process
supports it. Otherwise one faulty node could report level 99, and stop the fleet.

# The serial path

`d` is a one-way trip between cabinets: 15 ms on the reference network, plus up to 5 ms of jitter.
The figures precede [frame batches](channel-cost.md), which delay frames except near a segment's end.

## The floor

| Steady state, after the last frame reaches the ingest node | 0.2.0 | Now | Floor |
| --- | --- | --- | --- |
| The primary may encode the frame | 4 d: append, acknowledgement, commit notice, push | 2 d | 2 d, with the encoder running from 1 d |
| Encoding 720p | 16 ms | 16 ms | Hidden |
| A replica knows that the chunk is committed | 3 d | 2 d | |
| A root relay has the segment | 1 d | 1 d | 2 d for both steps |
| Sum at d = 17.5 ms | 156 ms | 104 ms | 70 ms |

| Takeover, after the lease's 660 ms | 0.2.0 | Now |
| --- | --- | --- |
| Notice, request, grant | 3 d | 1 d |
| Read request, and up to 600 KB of frames | 2 d and the transfer | 0 |
| Replay, then the last two steps above | 48 ms + 4 d | 48 ms + 3 d |

| Ingest node lost, after the client's 600 ms | 0.2.0 | Now |
| --- | --- | --- |
| Probe, grant, epoch-start record | 6 d | 4 d |
| The resent frames, then the steady path | 8 d and the transfer | 5 d and the transfer |

## What was built

**One commit rule, three users.** The writer's rule moved into `CommitTracker`. A replica sends copies of each acknowledgement to the nodes that
wait for the record, and they run the same class. The three traps of such notices are then closed by construction: an acknowledgement
follows the sync, exists only when the replica's tail has the request's epoch, and carries the membership number and the incarnations.
The model needed no new process. Its writer may lose any reply and forgets its votes at each commit, so it already is an observer of
an arbitrary subset, and the durability monitor checks each commit by itself.

The writer's separate commit notices are gone. Replicas get no notices for frames, since nothing there waits for one: the next append or
heartbeat tells them. The first version sent none for the frame log at all, and a replica then answered a delayed `HELLO` before it knew
that the session had closed, so records without a frame do get them.

**Frames before their commit.** The source replica pushes a frame when it arrives. The reader holds it, and releases it when a commit of the
same *epoch* covers it or a later record that continues it. The trap is the next epoch reusing the index;
`PrimaryEncodesNoFrameThatNextEpochReplaces` builds that case.

**An offer one round trip early.** An earlier entry rejected "requests held at the replica until the expiry", because one replica could raise its
epoch alone. The simpler observation: every takeover needs a round trip after the replicas call a lease available, and a holder that returns
in that time keeps it. So 0.2.0 really tolerated 660 ms *plus* a round trip. Offering that much earlier makes it 660 ms at every round trip up to a heartbeat interval (50 ms),
with no new message, and the quorum of notices still protects a healthy holder.

**Prefetch.** At half the lease, replicas tell the first standby where the committed checkpoint resumes, and it subscribes. An outage of over 330 ms
thus costs one needless copy of its frames. The standby does not decode: for H.264 that would save the replay from the keyframe, and is not built.

**A resumption without a probe.** A replica grants a probe at once if it resumes the open session, the holder is overdue, and the epoch is the tail's
plus one. The last condition matters. With "promised + 1", a client that tried two nodes of a cut-off cabinet would raise that cabinet's
replica twice, above the real successor, and depose it when the cabinet returned.

## Each change by itself

Each row removes one change from the build that has all four. `failover_worst_phase` ran on the reference network (1% loss, packet emulator) on one 8-core virtual machine with timer
encoders, three times per row. Figures are in ms.

| Build | Primary lost, median | Ingest node lost, median | Maximum | Steady p50 | Steady p99 |
| --- | --- | --- | --- | --- | --- |
| All | 727, 732, 748 | 762, 774, 743 | 890, 873, 838 | 96, 106, 97 | 157, 155, 148 |
| Without notices and early frames | 769, 754, 749 | 816, 785, 801 | 985, 884, 873 | **147, 144, 134** | 199, 184, 192 |
| Without the early offer | **773, 754, 762** | 777, 781, 778 | 897, 934, 968 | 102, 84, 101 | 174, 129, 144 |
| Without prefetch | 745, 737, 763 | 752, 760, 758 | 932, 862, 887 | 95, 87, 105 | 126, 124, 178 |
| With a probe before a resumption | 729, 735, 731 | **793, 783, 779** | 897, 901, 878 | 102, 83, 106 | 149, 122, 154 |

Notices gain 42 ms of the predicted 52, and the offer and the resumption about 26 ms of a 35 ms round trip each. Prefetch gains 13 ms, within the spread. I had expected 35 and a transfer. With four cabinets, though, most standbys
are replicas and read from themselves; in a fleet of 60 few are. That case was not measured.

## Not built

- **Encoding uncommitted frames.** It hides the 16 ms only if the ingest node sends to the primaries itself, which more than doubles its upload. A mismatch would also restart an
  H.264 encoder from its keyframe, exactly during an ingest failover.
- **Relays that learn the commit.** One d. A relay would hold uncommitted chunks and build live edges, which today only replicas do.
- **Notices only for a segment's last records.** Fewer messages, but the frames before the last would then commit two frames late, and the encoder would have three to do instead of one.

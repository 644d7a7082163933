# Read barrier

## Problem

A stock player sends no `_HLS_msn`, so a node cannot know what the player saw elsewhere. A subscribed
node is usually current, but it cannot tell a quiet channel from a lost notice.

## Options

Only the last was built; the others were rejected by reasoning.

- **Serve whatever the subscription holds.** Goes backwards whenever a player changes to a node that the
  notice has not reached. It remains as the `stale_playlist` test defect.
- **Freshness leases from the replicas.** Safety would depend on clocks, and a commit would have to wait
  for a dead leaseholder.
- **One barrier in flight, the next after it ends.** A lost message stalls every later request, and the
  mean wait is 1.5 round trips at each tier.
- **Overlapping barriers, paced at 20 ms (chosen).** A request takes the number of the next barrier, and
  any barrier with at least that number confirms it, so a retransmission is just another barrier. In the
  simulated test, 1,000 requests in one second cause at most 52 barriers per path.

## When to bypass the relays

The plan was to ask the replicas directly after 250 ms. But replicas hold a barrier while an accepted
segment is uncommitted, which lasts for a whole takeover if the primary dies at that moment. Every edge
of a hot channel would then query three replicas. A node now bypasses when its sources fail a probe, and
otherwise only after 750 ms.

## Bug

A node that held a paused live edge answered 503 without a barrier, on the reasoning that 503 is always
safe. It is safe, but ffmpeg exits on the first 503, and the rendition may already have resumed.
`ListsResumedRenditionWhenResumeNoticeIsLost` failed on it. A pause is now confirmed first.

## Evidence

`NeverListsLessThanWasSavedUnderLossAndReordering` runs 10 seeds with 10% loss, 60 ms of jitter and one
random replica missing each commit. Every playlist lists the segment saved just before the request.

## Cheaper schemes, measured

    vmesh-bench run scenarios/segment_delay.json --out O --set duration_s=24 --set topology.rtt_ms=10 \
      --set 'channels.0.ladder_kbps=[120,60,30,15]' --set channels.0.encode_cores=0 \
      --set viewers.0.count=0 --set viewers.1.count=15000

Three alternating runs on a busy machine, with no violation of P8. Cores are those of 12 nodes outside viewer threads and encoders.

| Scheme | Playlist median, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| Pacing at 20 ms | 26, 26, 27 | 67, 68, 67 | 2.9, 2.7, 3.4 |
| `kPacingInterval` at 100 ms | 150, 147, 147 | 374, 319, 352 | 1.8, 1.8, 2.0 |
| A floor from the player (`--set viewers.1.reload=blocking`) | | | 0.9, 1.0, 1.1 |

Slower pacing saves 0.1 cores per node and costs 120 ms per reload, because each tier waits for its own interval. 20 ms stays. The
floor is cheapest and is already used whenever a player sends one, but a stock player does not.

# Journal

One entry per design decision: the problem, each option with its figures, and what failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

## The log and recovery

- [The fenced log](fenced-log.md)
- [Review of the log, transcoder and ingest state machines](log-review.md)
- [Joining a membership without the control plane](joining-a-membership.md)
- [Proving that a disk is current](current-disk.md)
- [Continuing on two unproven disks](tail-merge.md)
- [Recovery that loses as little as possible](channel-recovery.md)
- [A saturated host: one false loss and one crash](saturation.md)

## Failover and the transport

- [Failover delay](failover-delay.md)
- [Measuring failover on the reference network](reference-network.md)
- [The serial path](serial-path.md)
- [Segment delay without faults](segment-delay.md)
- [One move policy](move-policy.md)
- [Processing delay in the link estimate](processing-delay.md)
- [Leaving a lossy or congested link](degraded-links.md)
- [Paced datagrams over DTLS](link-transport.md)
- [Parity on peer links](link-parity.md)
- [Rate control on peer links](link-rate-control.md)
- [Redialing stalled TCP streams](stream-redial.md)
- [Recovering from a congestion collapse](congestion-collapse.md)
- [Telling CPU overload from a hiccup](cpu-overload.md)

## Storage

- [Write-ahead log files](write-ahead-log-files.md)
- [Bytes written per byte retained](write-amplification.md)
- [The cost of a channel](channel-cost.md)
- [An I/O error is not corruption](io-errors.md)
- [Retention belongs to the channel](channel-retention.md)
- [Shares of a disk, and space for repair](disk-shares.md)

## Ingest and video

- [Ingest of RTMP, SRT and files](real-ingest.md)
- [Containers, audio and the SRT socket](ingest-formats.md)
- [Outages and backups for senders that never resend](backup-publisher.md)
- [Pacing publishers](publisher-pacing.md)
- [Segments, containers and playlists for real video](video-segments.md)
- [Transcoding H.264 under a lease](video-transcoding.md)
- [Inputs that release 0.2.0 showed wrongly](video-inputs.md)
- [The scaler's cost](video-scaling.md)
- [One node and one decoder for an H.264 ladder](ladder-placement.md)
- [Encoder pool and synthetic checkpoints](encoder-pool.md)

## Delivery

- [Relay tree and failure detection](relay-tree.md)
- [A relay's uplink in a surge](relay-overload.md)
- [Pushing chunks ahead, or only saved segments](chunk-push.md)
- [Read barrier](read-barrier.md)
- [Viewer admission and bandwidth shedding](viewer-admission.md)
- [Pacing and overload on a full uplink](egress-pacing.md)
- [One overload controller](overload-controller.md)
- [Viewer HTTP server](viewer-http-server.md)
- [Viewer threads near their capacity](viewer-thread-scheduling.md)
- [Memory per viewer](viewer-memory.md)
- [Memory of slow viewers](slow-viewers.md)
- [Batched sends of playlists](playlist-sends.md)
- [Low-latency parts](low-latency-parts.md)
- [HTTPS delivery](https-delivery.md)
- [HTTPS without AVX-512](https-without-avx512.md)
- [Player failover and content steering](player-failover.md)
- [Low-latency playback, and other players](low-latency-playback.md)
- [Rewind playlists](rewind.md)
- [Ending a broadcast](channel-end.md)

## Control plane

- [Control plane: sharding, failure detection and the store](control-plane.md)
- [Replacing lost controllers](controller-replacement.md)
- [A restored or emptied etcd](etcd-restore.md)
- [Keeping the takeover bound (P17)](standby-placement.md)
- [Balancing channels over slots](slot-balance.md)
- [Draining, removing and rebalancing nodes](drain.md)
- [Readiness of a node that nobody answers](readiness.md)
- [What a large fleet costs, and what to do about cold channels](fleet-scale.md)

## Security

- [Securing traffic inside the cluster](cluster-security.md)
- [Security of the public ports](public-ports.md)
- [Encrypting SRT with a key that is stored hashed](srt-encryption.md)
- [Groups, key updates, TLS 1.2 and the record copy](tls-hardening.md)

## Interfaces

- [What the status says](channel-status.md)
- [The dashboard](dashboard.md)
- [Starting and stopping a local cluster](local-cluster.md)
- [Packaging and the deployment guide](packaging.md)
- [Files that users write](input-files.md)
- [What the reference viewer can verify](reference-viewer.md)
- [Four layers](layers.md)

## Testing and measuring

- [Simulator and model](simulator.md)
- [Cluster tests](cluster-tests.md)
- [Fault testing on real processes](fault-testing.md)
- [The load generator and the history checker](load-generator.md)
- [Emulating flaky links on one machine](link-emulator.md)
- [Closing the history checker's holes](checker-holes.md)
- [Independent reproduction of the findings](independent-reproduction.md)
- [Independent review of the 0.3.0 protocol changes and changed tests](test-review.md)
- [Independent promise check of 0.3.0](promise-check.md)
- [Sizing and reading the runs on several hosts](multi-host-runs.md)
- [Baseline](baseline.md)
- [Accounts of single runs](measurements-0.2.0.md)

[Checks of the integrated 0.3.0 code](release-checks.md) has the runs of whole scenarios, and the defects that they found.

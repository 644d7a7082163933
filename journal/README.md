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
- [Lease intervals and timers](lease-intervals.md)
- [Parity and acknowledgements only where someone waits](message-urgency.md)
- [Queues by class, and credit for the bulk lane](receiver-backlog.md)
- [Slow hosts](slow-hosts.md)
- [A queue that every node shares](shared-congestion.md)
- [Rounds that share their syncs and packets](shared-rounds.md)
- [Two lost notices delayed a segment by a whole batch](bug-lost-notices-delay-segment.md)
- [The tail of a segment](segment-tail.md)

## Storage

- [Write-ahead log files](write-ahead-log-files.md)
- [Bytes written per byte retained](write-amplification.md)
- [The cost of a channel](channel-cost.md)
- [An I/O error is not corruption](io-errors.md)
- [Retention belongs to the channel](channel-retention.md)
- [Shares of a disk, and space for repair](disk-shares.md)
- [One batch schedule for frames, encoders and chunks](batch-schedule.md)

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
- [Shedding encoders by priority](encoder-priority.md)
- [Transcoding on demand](on-demand-transcoding.md)
- [Ad cues and timed metadata](cues.md)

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
- [Bounded fan-in](bounded-fan-in.md)
- [Which requests nginx may collapse](caching-proxy.md)
- [One subscription and one barrier per channel](channel-subscriptions.md)
- [Delivery sets](delivery-sets.md)
- [Promise check after the split into two cores](promise-check-two-cores.md)
- [The CPU time of a relayed byte: halved, and short of the goal](relay-bytes.md)
- [Two cores in a node](two-cores.md)
- [What a join may say about a broadcast that it has not seen](variant-attributes.md)
- [One overload manager](overload-manager.md)
- [The overload manager and delivery sets on real hosts](overload-on-real-hosts.md)
- [Overload on one machine](overload-scenarios.md)
- [One region for the fleet, on real hosts](regions-on-real-hosts.md)
- [A stalled channel, and the joins that spread it](rejoin-collapse.md)
- [Barriers and probes that fall under load](relay-backoff.md)
- [The relay's messages: a late barrier, and the cost of polling](relay-messages.md)
- [Redirecting to a returned rendition](rendition-redirect.md)
- [Signed playback](signed-playback.md)
- [Cheaper delivery: replicas as members, and sixty roots](flat-tree.md)
- [Limits on the audience behind a shared queue](audience-limit.md)
- [Recording and clips](recording.md)
- [A stalled popular channel, and slow sources](stalled-popular-channel.md)
- [HTTP/2](http2.md)
- [Thumbnails](thumbnails.md)

## Control plane

- [Control plane: sharding, failure detection and the store](control-plane.md)
- [Replacing lost controllers](controller-replacement.md)
- [A restored or emptied etcd](etcd-restore.md)
- [Keeping the takeover bound (P17)](standby-placement.md)
- [Balancing channels over slots](slot-balance.md)
- [Draining, removing and rebalancing nodes](drain.md)
- [Readiness of a node that nobody answers](readiness.md)
- [What a large fleet costs, and what to do about cold channels](fleet-scale.md)
- [The control plane for 100,000 channels](control-plane-scale.md)
- [Placement: one node per ladder, zones, and budgets for what is on air](zones-and-budgets.md)
- [Updating a channel](channel-updates.md)
- [Events and webhooks](events.md)
- [30,000 channels and the loss of a zone](next-target.md)
- [Rolling upgrades](rolling-upgrades.md)

## Security

- [Securing traffic inside the cluster](cluster-security.md)
- [Security of the public ports](public-ports.md)
- [Encrypting SRT with a key that is stored hashed](srt-encryption.md)
- [Groups, key updates, TLS 1.2 and the record copy](tls-hardening.md)
- [Packets sealed with exported keys](peer-packet-cipher.md)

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
- [Attempts that were left out at first](unfinished-attempts.md)
- [Accounts of single runs](measurements-0.2.0.md)
- [The time of the full test run](ci-time.md)
- [The first redesign against release 0.4.0, on a quiet machine](first-redesign-figures.md)
- [Running and checking the whole fleet](fleet-benchmark.md)
- [Where the time goes at full size: release 0.4.0](full-size-0.4.0.md)
- [A tenth of the fleet, before and after the first changes](tenth-size.md)
- [Preparing vmesh-bench for 252 hosts](fleet-tool-at-full-size.md)
- [The whole fleet, with delivery sets and the overload manager](full-size-sets.md)
- [Testing channel updates, signed playback and on-demand transcoding](testing-channels-and-access.md)
- [Checks of the integrated 0.3.0 code](release-checks.md)
- [Which packets cross between hosts](packets-between-hosts.md)
- [The whole fleet, with cheaper channels and relays](full-size-cheaper.md)
- [A tenth of the next target, on real hosts](next-target-on-real-hosts.md)
- [Which checks became weaker after 0.4.0](review-of-changed-checks.md)
- [New seeds after the merge of six changes](seeds-after-merges.md)
- [Testing events and webhooks](testing-events.md)
- [Testing cues, recordings and clips](testing-cues-and-recording.md)
- [Testing HTTP/2, thumbnails, the complete era and upgrades](testing-http2-and-thumbnails.md)
- [Checking P28 to P34 from recorded traffic](promise-check-new-promises.md)
- [The whole fleet, with replicas that leave slow hosts](full-size-evacuation.md)
- [Figures that were not measured again on 0.5.0](figures-before-0.5.0.md)
- [Findings of the last promise check](promise-check-findings.md)
- [The promise check and the last figures of 0.5.0](promise-check-final.md)

## Bugs

One entry per bug: who found it, its cause, the fix and its test. The [known issues](../docs/known-issues.md) are those that remain.

- [An abandoned `HELLO` fenced a live publisher](bug-abandoned-srt-caller-fences-publisher.md)
- [After a merge and an aborted replacement, a channel with two intact disks did not resume](bug-aborted-replacement-after-merge-stalls.md)
- [`cluster accept-store` ended a new cluster's wait at one controller only](bug-accept-store-affects-one-controller.md)
- [`channel show` listed no problem while a recovery's archive was only partly copied](bug-archive-copy-reported-complete.md)
- [The copy of a recovery's archive stalled the next broadcast](bug-archive-copy-stalls-broadcast.md)
- [archive_retention kept only the last playlist](bug-archive-retention-keeps-only-window.md)
- [A change of audio format at a splice cut the next GOP](bug-audio-change-splits-gop.md)
- [A change of audio format at a splice without a timestamp jump cut the next GOP](bug-audio-change-without-jump-splits-gop.md)
- [Audio drift made a backup look like another encoder](bug-audio-drift-defeats-backup.md)
- [Audio that ended before the video left a hole](bug-audio-hole-at-session-end.md)
- [After a pause of MPEG-TS audio, old sound played seconds late](bug-audio-pause-replays-late-packets.md)
- [The expiry metric ignored the authority](bug-authority-expiry-unreported.md)
- [A publisher's backlog leaves a lasting delay](bug-backlog-leaves-lasting-delay.md)
- [A publisher's backlog dropped frames from transcoded renditions](bug-backlog-renames-renditions.md)
- [A confirmed backup reverted at a power loss](bug-backup-lost-at-power-loss.md)
- [A backup omitted a confirmed revocation](bug-backup-omits-revocations.md)
- [A page that was opened before the broadcast could keep a short buffer](bug-early-page-keeps-short-buffer.md)
- [A timestamp jump with B-frames destroyed the transcoded video](bug-bframe-timestamp-jump.md)
- [A blocking reload got another viewer's timeout](bug-blocking-reload-early-503.md)
- [A cached segment was served after `channel delete`](bug-cache-serves-deleted-segment.md)
- [A cache served a segment after its expiry](bug-cache-serves-expired-segment.md)
- [Replicas stayed in one cabinet after a node's move](bug-changed-cabinet-keeps-replicas.md)
- [channel list called a stalled channel live](bug-channel-list-never-stalled.md)
- [`node --check` called an expired HTTPS certificate valid](bug-check-accepts-expired-certificate.md)
- [`node --check` accepted an HTTPS chain whose intermediate certificate had expired](bug-check-accepts-expired-intermediate.md)
- [`node --check` accepted settings with which the node could not start](bug-check-accepts-unusable-settings.md)
- [With one of three cabinets cut off, commands chose its controller](bug-cli-selects-isolated-controller.md)
- [One node's wrong clock shifted the dates of later broadcasts](bug-clock-step-shifts-dates.md)
- [An SRT caller that was gone replaced a later publisher when its node returned](bug-closed-srt-caller-fences-after-outage.md)
- [GET /v1/cluster needed etcd after a restart](bug-cluster-status-needs-etcd.md)
- [A valid playlist request got another viewer's 400](bug-coalescer-key-collision.md)
- [A confirmed change was lost with etcd in a power loss](bug-confirmed-change-lost-with-etcd.md)
- [A continued session replaced acknowledged audio with silence](bug-continued-session-loses-audio.md)
- [A continued session misordered B-frames in transcoded renditions](bug-continued-session-misorders-pictures.md)
- [A continued session has a `source` segment that starts inside a GOP](bug-continued-session-splits-gop.md)
- [A restart of all controllers delayed a merge](bug-controller-restart-delays-merge.md)
- [A packet that ended the worker for good gave black pictures](bug-cpu-limit-gives-black-pictures.md)
- [Large scenarios miss their limits on a short or saturated CPU](bug-cpu-overload-scenarios-miss-limits.md)
- [`channel create` printed the URLs of a drained or dead node](bug-create-prints-unusable-node.md)
- [One lost transport packet stopped Chromium in every rendition](bug-damaged-aac-frame-stops-players.md)
- [Without etcd, the dashboard waited for a silent controller](bug-dashboard-waits-for-silent-controller.md)
- [The dashboard counted false failovers, and hid a missing replica](bug-dashboard-wrong-failovers.md)
- [The decoder crash test raced the end of the other channels](bug-decoder-crash-test-races-other-channels.md)
- [`channel delete` failed if two of three cabinets had full disks](bug-delete-fails-with-full-disks.md)
- [A deleted channel's ended playlist replaced the live one](bug-deleted-playlist-returns.md)
- [A direct restore in pages adds the channels of a cluster on other hosts](bug-direct-restore-accepts-foreign-channels.md)
- [Frequent discontinuities drop retained segments from rewind](bug-discontinuities-shorten-rewind.md)
- [A drain cancelled a running removal](bug-drain-cancels-removal.md)
- [Two stopping cabinets redirected a viewer in a loop](bug-drain-redirect-loop.md)
- [`node drain` believed a controller that heard nobody](bug-drain-returns-early.md)
- [A drained node accepted an SRT caller, and closed it without a reason](bug-drained-node-accepts-srt-caller.md)
- [A frame that the sender dropped cost later, intact pictures](bug-dropped-frame-discards-intact-pictures.md)
- [An early backup turned a 4 s outage into 10 s of lost frames](bug-early-backup-loses-frames.md)
- [Start codes inside a length-prefixed unit gave a black broadcast](bug-embedded-start-codes-black.md)
- [An empty archive was reported as being copied while its survivor was down](bug-empty-archive-reported-backfilling.md)
- [A cluster that has never had a channel accepts another cluster's backup](bug-empty-cluster-accepts-foreign-backup.md)
- [A node with an empty disk accepted a revoked id](bug-empty-node-accepts-revoked-id.md)
- [One node with a new disk verified an emptied etcd](bug-empty-node-verifies-empty-etcd.md)
- [After the ingest node's loss, `channel end` kept the next publisher out for 10 s](bug-end-after-node-loss-refuses-publisher.md)
- [`last_end` was `broadcaster_ended` after a killed encoder](bug-end-cause-after-encoder-kill.md)
- [`last_end` blamed the broadcaster for a lost quorum](bug-end-cause-after-quorum-loss.md)
- [`last_end` blamed the broadcaster for `rotate-key`](bug-end-cause-after-rotation.md)
- [END was echoed to a publisher of which nothing was saved](bug-end-echoed-without-commit.md)
- [`channel end` in an outage dropped received frames](bug-end-in-outage-drops-frames.md)
- [`channel end` returned before a paused rendition had ended](bug-end-returns-before-segments.md)
- [An ended playlist answered 503 after five later broadcasts](bug-ended-playlist-503.md)
- [An ended playlist listed expired segments](bug-ended-playlist-lists-expired.md)
- [Re-creation and recovery reused playlist URLs](bug-ended-playlist-reopens.md)
- [A reload lost `EXT-X-ENDLIST` again](bug-endlist-disappears.md)
- [Three erased cabinets passed as a new cluster](bug-erased-cabinets-pass-as-new-cluster.md)
- [etcd keeps a revoked controller's open connections](bug-etcd-keeps-revoked-connection.md)
- [etcd's NOSPACE alarm was not reported](bug-etcd-nospace-unreported.md)
- [An idempotency key did not survive a rebuild of etcd](bug-etcd-rebuild-loses-idempotency.md)
- [A clock that was behind kept controllers out of etcd](bug-etcd-rejects-certificate-when-clock-is-behind.md)
- [A controller that could not start etcd kept winning the replacement](bug-etcd-replacement-retries-broken-host.md)
- [An excluded replica deleted the last copy of listed segments](bug-excluded-replica-deletes-last-copy.md)
- [Segments stayed on disk after a brief I/O error](bug-failed-deletion-never-retried.md)
- [A replica with a full disk acquired an off-air frame log 40 times a second](bug-failed-disk-lease-churn.md)
- [A connected publisher above twice real time delayed its replacement](bug-fast-publisher-delays-replacement.md)
- [Another cluster's backup, or a refused one, added entries](bug-foreign-backup-adds-entries.md)
- [Another cluster's data directory overwrote channels](bug-foreign-directory-overwrites-cluster.md)
- [A session that the replicas had forgotten began again at frame 0](bug-forgotten-session-restarts.md)
- [One publisher's format changes exhausted the replicas' memory](bug-format-changes-exhaust-memory.md)
- [A controller on a former etcd was never fenced](bug-former-etcd-never-fenced.md)
- [A certificate that was not yet valid replaced a working one with an expired cross-signed issuer](bug-future-leaf-replaces-cross-signed-chain.md)
- [A large gzip playlist got status 200 and no body](bug-gzip-rewind-wrong-offset.md)
- [A held preload hint got 503 after `channel end`](bug-held-hint-503-after-end.md)
- [A `HELLO` of exactly 4,096 bytes was refused](bug-hello-at-limit-refused.md)
- [The history's 16 KiB limit shortened rewind](bug-history-limit-shortens-rewind.md)
- [A certificate that was not yet valid replaced a working one](bug-https-credentials-unchecked.md)
- [HTTPS joins and redirects named a node without a certificate](bug-https-join-names-node-without-tls.md)
- [A hung disk was never reported or replaced](bug-hung-disk-undetected.md)
- [Idle backups stalled another channel](bug-idle-backups-stall-channels.md)
- [With a low descriptor limit, idle connections stalled a channel](bug-idle-connections-exhaust-descriptors.md)
- [A merge of intact disks can list frames under both names](bug-intact-merge-lists-frames-twice.md)
- [A replay of an intra refresh committed corrupt pictures](bug-intra-refresh-replay-corrupts.md)
- [Two isolated replicas accepted a deleted channel's key](bug-isolated-replicas-accept-deleted-key.md)
- [Two isolated replicas accepted a rotated key](bug-isolated-replicas-accept-rotated-key.md)
- [Two isolated replicas continue a recovered channel](bug-isolated-replicas-outlive-recovery.md)
- [Intermittent jitter that began in a surge withdrew renditions](bug-jitter-in-surge-sheds-renditions.md)
- [Off air, a join offered a variant without segments](bug-join-offers-empty-variant.md)
- [A join during a live broadcast led to an ended one](bug-join-offers-ended-broadcast.md)
- [Joins at the start of a later broadcast got only the lowest rendition](bug-join-offers-lowest-only.md)
- [A timestamp jump at a recovery point lost pictures of an intact bitstream](bug-jump-at-recovery-point-loses-pictures.md)
- [Refused connections kept a broadcaster out](bug-junk-connections-block-ingest.md)
- [RTMP clients without a key froze a node](bug-keyless-amf3-freezes-node.md)
- [Without Landlock, the death of the gateway's launcher blocked SRT](bug-killed-launcher-blocks-srt.md)
- [A killed SRT encoder with a latency of 5.5 s or more was reported as `broadcaster_ended`](bug-killed-srt-encoder-counts-as-ended.md)
- [A saturated node refused an admitted viewer's new connection](bug-known-admitted-viewer-refused.md)
- [A clock step at a primary erased rewind](bug-known-clock-step-erases-rewind.md)
- [A cluster on a saturated core almost stops](bug-known-cpu-saturation.md)
- [Past a node's CPU, HTTPS joins time out instead of being refused](bug-known-https-join-timeouts.md)
- [Jitter on all links withdrew renditions without overload](bug-known-jitter-sheds-renditions.md)
- [After a merge with two intact disks, a listed part answered 503](bug-known-merge-refuses-parts.md)
- [After a merge with two intact disks, a listed segment answered 503](bug-known-merge-refuses-segment.md)
- [A rendition that was paused at `channel end` never ended](bug-known-paused-rendition-never-ends.md)
- [A merge with a rolled-back disk dropped acknowledged frames](bug-known-rolled-back-merge.md)
- [Simulator seeds moved a lease under a CPU quota, or recovered late](bug-known-simulator-seeds.md)
- [A surge on slow uplinks stalls another channel](bug-known-slow-uplink-surge.md)
- [Takeovers were uneven, and can overload their node](bug-known-uneven-takeovers.md)
- [A reload for a part that the viewer had seen went backwards at a lagging node](bug-lagging-node-reload-goes-backwards.md)
- [Piped fragmented MP4 lost a third of its audio](bug-late-audio-becomes-silence.md)
- [With a late backup, transcoded renditions omitted a session's last pictures](bug-late-backup-drops-last-pictures.md)
- [A late backup lost frames when the main publisher disconnected](bug-late-backup-loses-frames.md)
- [The switch to a late backup split a GOP, and removed source from joins](bug-late-backup-unlists-source.md)
- [A late cookie request delayed a peer handshake](bug-late-cookie-request-delays-handshake.md)
- [An intact node that started late did not protect its channels](bug-late-node-passes-as-new-cluster.md)
- [Concurrent drains passed the cabinet guard](bug-lifecycle-guard-race.md)
- [Live fragmented MP4 lost audio if its tracks had fragments of different lengths](bug-long-audio-fragments-become-silence.md)
- [After an audio pause of over 10 s in MPEG-TS, audio from before the pause was played at its end](bug-long-audio-pause-replays-late-packets.md)
- [A looped open-GOP excerpt lost pictures at each repetition](bug-loop-open-gop-freezes.md)
- [A handover to a lossy backup dropped audio](bug-lossy-backup-drops-audio.md)
- [One lossy cabinet disabled repair everywhere](bug-lossy-cabinet-disables-repair.md)
- [An intact backup did not replace an SRT publisher that lost pictures](bug-lossy-srt-publisher-keeps-log.md)
- [Parts' durations are wrong at 2 fps and below](bug-low-frame-rate-part-durations.md)
- [At 2 to 5 fps with B-frames, regular GOPs unlisted the source](bug-low-frame-rate-unlists-source.md)
- [After a merge, a reload with a low `_HLS_msn` goes backwards](bug-low-msn-goes-backwards-after-merge.md)
- [Behind a caching proxy, a reload with a low `_HLS_msn` goes backwards](bug-low-msn-goes-backwards-behind-proxy.md)
- [A reload with a low `_HLS_msn` can go backwards](bug-low-msn-goes-backwards.md)
- [A reconnecting main publisher discarded a late backup's frames](bug-main-reconnect-defeats-late-backup.md)
- [Matroska with field pictures and B-frames gave misordered pictures](bug-matroska-field-pictures-misordered.md)
- [Two parsers of untrusted input were unconfined](bug-media-processes-unconfined.md)
- [Memory rose in the soak, and on a saturated disk](bug-memory-grows-on-slow-disk.md)
- [After a merge of two intact disks, the old playlist stayed at 503 if the third disk was replaced](bug-merge-blocks-retained-playlists.md)
- [After a merge, a channel lacked its third copy for the retention period](bug-merge-delays-third-copy.md)
- [A merge off air emptied rewind if nobody ran `channel end`](bug-merge-empties-rewind-without-end.md)
- [After a merge off air, joins led to an empty playlist](bug-merge-empties-rewind.md)
- [After a merge, the old name's last segment was never listed](bug-merge-leaves-segment-unlisted.md)
- [After a merge, the survivors gave one log position two names](bug-merge-survivors-disagree-on-name.md)
- [A node that missed a recovery answered 503 without controllers](bug-missed-recovery-503.md)
- [Each new decoder lost a picture if the SPS had no reorder depth](bug-missing-reorder-depth-loses-pictures.md)
- [A moved replica acknowledged nothing, even when the other replica of its cabinet was dead](bug-moved-replica-stalls-channel.md)
- [A jump at a configuration change moved a channel's dates by a day](bug-native-jump-shifts-dates.md)
- [A controller with a new disk emptied etcd's revocation list](bug-new-controller-disk-clears-etcd-revocations.md)
- [A merge's node with a new disk never copies the archive once another of its nodes is removed](bug-new-disk-never-copies-merge-archive.md)
- [A late backup that had just connected repeated media](bug-new-late-backup-repeats.md)
- [Each retried session got a new 120 s burst](bug-new-session-bypasses-pacing.md)
- [Commands accepted a node's certificate as a controller's](bug-node-certificate-accepted-as-controller.md)
- [A dead disk was never replaced while its channels were off air](bug-off-air-failed-disk-undetected.md)
- [A channel whose replicas lacked space stayed refused](bug-off-air-replica-without-space-never-moves.md)
- [Four old eras fenced the only etcd](bug-old-eras-fence-etcd.md)
- [After the wait for a backlog, an older connection fenced a newer one](bug-older-successor-fences-newer.md)
- [An open GOP after one missing reference picture showed corrupt pictures](bug-one-missing-reference-corrupts-open-gop.md)
- [A splice of regular open GOPs gives corrupt pictures in every rendition](bug-open-gop-splice-corrupts-pictures.md)
- [A splice with a new audio format splits the GOP if its timestamps overlap](bug-overlapping-splice-splits-gop.md)
- [A paused publisher was closed for silence](bug-paced-rtmp-outage-disconnect.md)
- [The page's rewind button moved, and native errors named the wrong cause](bug-page-controls-and-native-errors.md)
- [The player page does not play a broadcast of 3 s until its end](bug-page-ignores-short-broadcast.md)
- [The page skipped the start of a short broadcast, and replayed it later](bug-page-repeats-short-broadcast.md)
- [A paused page resumed in the next broadcast](bug-page-resumes-in-next-broadcast.md)
- [With parts, the page skipped the first segment after a pause of the broadcast](bug-page-skips-segment-after-off-air.md)
- [The page stayed on "Ended", and missed the next broadcast](bug-page-stays-ended.md)
- [The page threw an exception for each open part](bug-page-throws-for-open-parts.md)
- [One client's parallel fetches of listed segments get 503 on an idle cluster](bug-parallel-fetches-503.md)
- [With parts, decoding times went backwards between segments](bug-parts-overlap-decoding-times.md)
- [With parts, 2 fps video repeats pictures](bug-parts-repeat-picture-at-2-fps.md)
- [With parts, 5 fps video repeated a picture in every segment](bug-parts-repeat-pictures.md)
- [After one saturation, a delay that is otherwise harmless kept a rendition paused and broadcasts refused](bug-pause-outlasts-saturation.md)
- [After one node's 8 s outage, a rendition stayed paused while that node was idle](bug-paused-beside-idle-node.md)
- [A rendition that was paused at the end of a session stayed out of joins](bug-paused-rendition-absent-off-air.md)
- [Timestamp jitter paused a rendition, which never resumed](bug-paused-rendition-never-resumes.md)
- [B-frames were misordered after a small step back or a pause](bug-pictures-misordered-around-steps.md)
- [Without a quorum, a plain reload waited up to 4 s](bug-plain-reload-waits-twice.md)
- [A PPS that changed inside a GOP corrupted every later GOP](bug-pps-update-corrupts-video.md)
- [One packet of private data ended an SRT broadcast](bug-private-data-stream-ends-session.md)
- [A program that moved its map table ended an SRT broadcast](bug-program-map-pid-change-ends-session.md)
- [vmesh publish exited after a 12 s outage](bug-publish-exits-after-12s-outage.md)
- [vmesh publish never connected over a long round trip](bug-publish-fails-on-long-round-trip.md)
- [An empty non-blocking pipe ended a broadcast with status 0](bug-publish-nonblocking-input-ends.md)
- [vmesh publish overran --duration with a fast pipe](bug-publish-overruns-duration.md)
- [vmesh publish did not read its pipe while it reconnected](bug-publish-pipe-not-buffered.md)
- [`vmesh publish --input <(COMMAND)` said that its input did not exist](bug-publish-process-substitution-fails.md)
- [`vmesh publish` refused a playlist file with a false reason](bug-publish-refuses-playlist-files.md)
- [Piped Matroska, raw H.264 and AVI showed B-frames in decoding order](bug-publish-reorders-bframes.md)
- [An immediate reconnection lost the closed session's last frames](bug-quick-reconnect-loses-closed-session.md)
- [A new connection can cost a closed RTMP publisher the data in its send buffer](bug-read-ahead-resets-closed-publisher.md)
- [A replaced disk looked healthy before its backfill](bug-ready-before-backfill.md)
- [A rebuilt cluster's etcd kept the earlier cluster's revocations](bug-rebuilt-cluster-keeps-etcd-revocations.md)
- [A rebuilt etcd revived a deleted channel while its witnesses were off](bug-rebuilt-etcd-revives-deleted-channel.md)
- [A reconnection to another node drops the frames of a node that is cut off](bug-reconnect-elsewhere-loses-closed-session.md)
- [A new connection dropped the rest of a closed session that the node paced](bug-reconnect-loses-paced-session.md)
- [`channel recover` lost a listed segment that the survivor had synced in its log](bug-recover-drops-listed-segment.md)
- [`channel recover` discarded acknowledged frames although two disks were intact](bug-recover-ignores-returned-replica.md)
- [After `channel recover`, a merge's archive kept one copy](bug-recover-omits-merge-archive.md)
- [After `channel recover` on air, listed parts of the unfinished segment answered 503](bug-recover-open-parts-503.md)
- [After `channel recover`, listed parts answered 503](bug-recover-parts-503.md)
- [Recovery was refused without end after accept-store](bug-recover-refused-after-accept-store.md)
- [With two dead disks, `channel recover` said that the channel had a quorum](bug-recover-refused-with-dead-disks.md)
- [After `channel recover`, the survivor's segments answered 503](bug-recover-segments-503.md)
- [After `channel recover`, retained segments kept one copy, and "Replace a disk" lost them](bug-recovered-segments-keep-one-copy.md)
- [`channel recover` deleted a merge's archive](bug-recovery-deletes-merge-archive.md)
- [A replica that missed a deletion and a re-creation kept the deleted segments](bug-recreation-keeps-deleted-segments.md)
- [`cluster restore` applied part of a backup that it refused](bug-refused-backup-is-partly-applied.md)
- [A node deleted files before it refused a later format](bug-refused-format-changes-files.md)
- [A refused SRT caller took the channel off air](bug-refused-srt-caller-fences.md)
- [Regular 2 s GOPs were cut one frame early](bug-regular-gop-misaligned.md)
- [`node remove --cabinet` stopped an etcd member that the quorum needed](bug-remove-cabinet-breaks-etcd-quorum.md)
- [Repair of a dead replica did not finish after a rendition was shed](bug-remove-dead-node-hangs.md)
- [`node remove` left a merge's archive on the removed nodes](bug-remove-drops-merge-archive.md)
- [`node remove` succeeded while the node held the only copy of retained segments](bug-remove-drops-recovered-segments.md)
- [A node with a hung disk could not be removed](bug-remove-hung-disk-never-ends.md)
- [A removal of all candidates of an off-air rendition never ended](bug-remove-off-air-candidates.md)
- [`node remove` returned without moving an archive that lacked space](bug-remove-skips-archive-without-space.md)
- [`node remove` of a recovery's survivor returned before a merge's archive was copied](bug-remove-survivor-outruns-merge-copy.md)
- [`node remove` of a recovery's survivor timed out](bug-remove-survivor-waits-for-expiry.md)
- [`node remove` believed a fenced controller](bug-remove-trusts-fenced-controller.md)
- [A playlist that a merge renamed within a segment stayed at 503](bug-renamed-open-segment-playlist-503.md)
- [Repair chose the same unusable node each time](bug-repair-retries-unreachable-target.md)
- [A replaced session lost its last B-frames in transcoded renditions](bug-replaced-publisher-loses-pictures.md)
- [A restart of the excluded replica during its readmission stalled the channel](bug-restart-during-readmission-stalls.md)
- [A rolling restart stopped expiry for a whole retention period](bug-restart-resets-retention.md)
- [A restore accepted unusable addresses, keys and counters](bug-restore-accepts-unusable-fields.md)
- [A restore accepted a merge without logs](bug-restore-bad-merges-crashes-nodes.md)
- [A local restore left a cluster that could not start](bug-restore-destroys-healthy-etcd.md)
- [A local restore failed if the backup had a revoked id](bug-restore-fails-with-revocations.md)
- [A restore kept records that were older than the backup's](bug-restore-skips-newer-records.md)
- [A local restore discarded a healthy etcd](bug-restore-undoes-recent-change.md)
- [Each resumption restarted the session timeout](bug-resume-extends-silent-session.md)
- [The protocol thread's CPU time grew with a live channel's retained segments](bug-retained-segments-cost-cpu.md)
- [An excluded replica that returns during its replacement gets no vote](bug-returned-replica-excluded-in-joint-phase.md)
- [A node never converged with an etcd that had passed its revision](bug-returning-node-never-converges.md)
- [A returning node undid a restore, and crashed the others](bug-returning-node-undoes-restore.md)
- [`credentials revoke` needed etcd after the controllers had restarted](bug-revoke-needs-etcd.md)
- [A revoked backup stayed on air](bug-revoked-backup-stays-on-air.md)
- [A revoked controller still answered commands](bug-revoked-controller-answers-cli.md)
- [A revoked controller's list blocked every command](bug-revoked-controller-list-blocks-commands.md)
- [A revoked controller could write to etcd](bug-revoked-controller-writes-etcd.md)
- [A rewind playlist changed entries that it still listed](bug-rewind-entry-changes.md)
- [Off air, rewind omitted retained segments, and listed expired ones](bug-rewind-omits-retained.md)
- [A rewind playlist's start went backwards between nodes](bug-rewind-start-goes-backwards.md)
- [One constant rise of the round trip withdrew renditions](bug-route-change-sheds-renditions.md)
- [RTMP acknowledged pictures that a takeover had dropped](bug-rtmp-acknowledges-dropped-frames.md)
- [One RTMP aggregate message froze a node](bug-rtmp-aggregate-freezes-node.md)
- [RTMP resumes late after an outage of its TCP path](bug-rtmp-resumes-late-after-outage.md)
- [Slices in separate RTMP messages became separate pictures](bug-rtmp-slice-per-message.md)
- [A restart cleared the fence of a second etcd](bug-second-etcd-fence-lost.md)
- [After a second recovery, the first archive counted as copied while its only source was silent](bug-second-recovery-reports-archive-complete.md)
- [A replica that could not write segment files stayed active](bug-segment-write-failure-undetected.md)
- [RTMP tags without a slice expired another channel's lease](bug-sei-prefix-freezes-node.md)
- [With parts, Shaka loses most of a new session's first segment](bug-shaka-skips-segment-after-discontinuity.md)
- [A rate limit on all links moves leases](bug-shared-rate-limit-moves-leases.md)
- [Segments shorter than 2 s removed an ended playlist before its retention ended](bug-short-gop-drops-ended-playlist.md)
- [Peer links sent many times the rate of an uplink with a short queue](bug-short-queue-flood.md)
- [SIGTERM closes a held blocking reload without a redirect](bug-sigterm-cuts-held-reload.md)
- [The simulator never ended a broadcast or deleted a channel](bug-simulator-never-ends-broadcasts.md)
- [`vmesh publish` misordered B-frames when it continued after an outage of a busy uplink](bug-slow-uplink-outage-misorders-pictures.md)
- [A viewer that read slowly was disconnected](bug-slow-viewer-disconnected.md)
- [B-frames were misordered if only some pictures had timestamps](bug-sparse-timestamps-misorder-bframes.md)
- [Sparse MPEG-TS timestamps misordered pictures if the SPS had no frame rate](bug-sparse-timestamps-without-frame-rate.md)
- [Sound drifted behind the picture at each splice](bug-splice-audio-drift.md)
- [A splice with continuing picture counters gives corrupt pictures](bug-splice-with-continuing-counters.md)
- [An SRT caller with a very large latency buffer cuts its predecessor's end short](bug-srt-caller-drops-latency-buffer.md)
- [SRT above 21 Mbit/s did not survive a 4 s outage](bug-srt-high-bitrate-outage.md)
- [The SRT gateway exited under a new publisher](bug-srt-idle-exit-race.md)
- [An SRT loss ended a session without audio and with a long GOP](bug-srt-loss-long-gop-ends-session.md)
- [Open-GOP video resumed with corrupt pictures after an SRT loss](bug-srt-loss-open-gop.md)
- [An SRT reconnection to another node dropped the closed caller's latency buffer](bug-srt-reconnect-elsewhere-loses-buffer.md)
- [An SRT caller's reconnection lost the previous call's buffered pictures](bug-srt-reconnect-loses-buffer.md)
- [A connection that closed inside a picture committed it truncated](bug-srt-truncated-picture-defeats-backup.md)
- [A staggered restart dropped frames from transcoded renditions](bug-staggered-restart-renames-renditions.md)
- [A node that missed a re-creation answered 404 for listed parts](bug-stale-node-404-for-listed-part.md)
- [A node that missed a rotation could accept the old key](bug-stale-node-accepts-rotated-key.md)
- [Stale nodes verified an emptied etcd](bug-stale-nodes-verify-empty-etcd.md)
- [The test of the page's seek in a stalled browser failed under load](bug-stalled-browser-test-times-out.md)
- [With a still picture, a backup repeated 4 s](bug-still-picture-backup-repeats.md)
- [A successor with another x264 changed the initialization segment](bug-successor-with-other-x264.md)
- [A survivor kept copying from the excluded replica after its loss](bug-survivor-copies-from-lost-excluded-replica.md)
- [After a merge, the loss of one survivor stalled the channel, although the third replica was back](bug-survivor-loss-after-merge-stalls.md)
- [A survivor that failed during a merge stalled the channel, and acknowledged frames were lost](bug-survivor-loss-before-copy-stalls.md)
- [A takeover acknowledged frames that were dropped](bug-takeover-acknowledges-dropped-frames.md)
- [A takeover overloads its standby](bug-takeover-overloads-standby.md)
- [A timed-out session's last segment had no audio](bug-timed-out-session-lacks-audio.md)
- [One burst of timestamps paused a rendition without overload](bug-timestamp-burst-pauses-rendition.md)
- [One wrong timestamp delayed the video permanently](bug-timestamp-outlier-desynchronizes.md)
- [Tiny frames stalled a node](bug-tiny-frames-move-leases.md)
- [Two cabinets that reached only each other were ready](bug-two-cabinets-are-ready.md)
- [Two etcd clusters confirm conflicting changes](bug-two-etcd-clusters-confirm-conflict.md)
- [Unacknowledged frames that outages still cost](bug-unacknowledged-frames-in-outages.md)
- [Unbounded waits, and wrong assumptions about etcd](bug-unbounded-waits-and-etcd-mismatches.md)
- [An undetected rollback made all of a controller's writes fail](bug-undetected-etcd-rollback.md)
- [A segment that was never listed kept a merged playlist at 503](bug-unlisted-segment-blocks-merged-playlist.md)
- [A client without `awaits_next_frame` misorders B-frames after a timeout](bug-unmarked-group-misorders-pictures.md)
- [One unreadable segment blocked the backfill of all older ones](bug-unreadable-segment-blocks-backfill.md)
- [`cluster up` counted removed cabinets](bug-up-counts-removed-cabinets.md)
- [A local cluster could not restart after an interrupted removal](bug-up-fails-after-interrupted-remove.md)
- [A local cluster could not restart after a revocation](bug-up-fails-after-revoke.md)
- [After an upgrade from 0.3.0, the playlists that a merge had ended answered 503](bug-upgrade-blocks-merged-playlists.md)
- [An upgrade added a track without a discontinuity](bug-upgrade-changes-tracks-without-discontinuity.md)
- [The first segment after an upgrade dropped 0.2.0's rewind history](bug-upgrade-drops-rewind-entries.md)
- [After an upgrade, `channel delete` still failed with full disks](bug-upgrade-leaves-no-spare-directory.md)
- [Upgraded nodes deleted segments after 600 s](bug-upgrade-shortens-retention.md)
- [A node that is down during the upgrade from 0.2.0 stalls its channels until a merge](bug-upgrade-with-node-down-stalls.md)
- [A native client that vanishes can leave 1 s without audio](bug-vanished-client-leaves-audio-hole.md)
- [video.js sometimes never started on a low-latency channel](bug-video-js-never-starts.md)
- [Off air, video.js reloaded a playlist with parts up to 170 times a second](bug-video-js-polls-off-air-channel.md)
- [Viewers could multiply the work of the protocol thread](bug-viewers-multiply-rewind-playlists.md)
- [One waiting backup saturated the protocol thread](bug-waiting-backup-freezes-node.md)
- [A live SRT caller that waited for a backlog lost frames](bug-waiting-srt-caller-loses-frames.md)
- [`vmesh watch` verified nothing after a `channel end`](bug-watch-after-channel-end.md)
- [On a starved machine, a watched rendition paused before unwatched ones](bug-watched-rendition-paused.md)
- [One crash of a worker committed black pictures](bug-worker-crash-commits-black.md)
- [A slow audio clock moved the sound away from the picture without bound](bug-audio-clock-drift.md)
- [mpv and VLC at an encoder's reconnection](bug-desktop-players-at-discontinuity.md)
- [Three wrong answers of the dashboard and `channel show`](bug-operator-views.md)
- [With parts, the page lost the first GOP of a session without B-frames](bug-page-drops-first-gop.md)
- [Can a paused rendition serve N + 2 and not N + 1?](bug-paused-rendition-gap.md)
- [A channel in full service stayed degraded](bug-channel-stays-degraded.md)
- [No event when every replica was lost](bug-no-event-without-any-replica.md)
- [Playlists that ended without a known merge](bug-playlist-ends-without-known-merge.md)
- [An emptied etcd denied a channel](bug-restored-store-denies-channel.md)

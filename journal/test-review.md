# Independent review of the 0.3.0 protocol changes and changed tests

The reviewer wrote none of the changes. The base is 0.2.0 (7225405). Each defect was found by reading, and then shown by a scripted-cluster
test that fails without its fix.

## Defects

| Defect | Trigger | Fix | Test |
| --- | --- | --- | --- |
| A node crashed with `std::out_of_range` | An H.264 client with a `role` reconnected with its `session_id`. The new session restarted the frame index, and the old connection took that log for its own | The node chooses a buffered session's id | `PublisherThatReconnectsWithItsSessionIdFencesItsOldConnection` |
| The older publisher fenced the newer one | A native client resumed a buffered session's id, and the buffered session claimed the log back | `FrameState.takeover` marks the ownership, and a native resumption clears it | `PublisherWaitsIfAClientResumesItsSession` |
| A merge left the session open, so a client could get `READY` below its `ACK` after a rollback | A finalizer that began before the merge got the first grant after it, and only committed the tail | The finalizer applies the replica's rule to the granted tail | `EndsSessionThroughAFinalizerThatPrecedesIt` |
| A primary encoded frames that a merge had voided, and skipped the log's real records at those indexes | After a rollback and a merge, the excluded replica answered a read before it learned the configuration | A replica serves no reader with a later membership | `PrimaryReadsNoFrameOfAnExcludedReplicaThatHasNotLearnedOfTheMerge` |

The simulator has no buffered sessions, and 3,000 `--second-failure` seeds had found neither merge defect.
My first tests of both passed: another finalizer won the race, and the excluded replica had already trimmed the frames.

I missed one defect in the grantor, which simulator seed 38514 then found: a grant from stale evidence, repeated after a reconciliation, gave an epoch two holders.

Read without a further finding: the commit rule at learners across epochs, memberships and incarnations; the reader's chain of uncommitted records; the prefetch against
trimming; grants to a probe; `has_quorum` preemption; `Duration::max()` for an archive's empty membership; channel deletion in each role; the bounds of each new map.

Two more were found by reading, and a second reviewer later confirmed and fixed both:

| Defect | Fix | Test |
| --- | --- | --- |
| The excluded replica's heartbeat reply raised a primary's commit index, which looked like lag | A reader ignores a position that the merge has voided | `CommitIndexOfAnExcludedReplicaIsNoLagOfThePrimary` |
| Two candidates on one node asked for one epoch, and the loser's withdrawal ended the winner's renewals at one replica | A writer of that epoch cancels a withdrawal. A token in each heartbeat would also do, at 9 bytes per lease | `WithdrawalOfLosingCandidateDoesNotEndTheWinnersRenewals` |

## Changed tests

| Test or check | Change | Verdict |
| --- | --- | --- |
| `WritersMoveIfOnlySingleHeartbeatsAreAnswered` | Checks the holder instead of the cause | Equal. The lease now expires by its old echo, within the same 900 ms |
| `LossAtSuccessorDoesNotMoveLeaseAgain` | The second move is now allowed | Looser, justified: the 10 s hold is gone. Its replacement claimed that moves stop, but 20 s of such faults make 14. Renamed `LossThatFollowsLeaseDelaysTheThirdMove` |
| `PrimaryThatLeftDegradedLinkIsCandidateOnlyAfter1Second` | Removed with the hold-down | **Wrongly loosened**: it also showed that the lease returns if no standby answers. That half is restored |
| `OutagesFollowedByStalledStreamsMoveNoWriter` | The stall after a 500 ms outage fell from 400 to 200 ms | Looser, justified: it modelled TCP's backoff. At 300 ms the ingest node moves, and at 400 ms the primary too. `ResumesAtFullRateAfterAnOutageThatCountsAsNoLoss` and the simulator's `short_outages` cover the transport |
| `DegradationTest::drop_packets` | Also sets the link estimates | Equal. The simulator runs the real estimator |
| `LearnsReleaseFromAnotherReplicaButNotFromOtherNode` | Lost its first half | Justified: forwarding is gone, and `ReleaseIsRepeatedUntilEachReplicaConfirmsIt` replaces it |
| `OlderTailIsCommittedOnlyWithEpochStartRecord`, `SegmentExpiresAfterRetention` | Drops notices too; the channel's retention | Equal |
| Simulator, `check_frames` | Skipped for a session that lost a suffix | **Wrongly loosened**: P6, P21 and the GOP rule still hold. Restored; 300 `--second-failure` seeds pass |
| Simulator, other uses of `has_lost_suffix` | No check of playlists, 404s or listing | Looser, justified: only after a merge with a rolled-back survivor. P5 stays. P8 is not kept there |
| Simulator, ended playlists and probes that rejoin | New answers are accepted | Equal. A playlist that continues after its end is a new violation |
| Simulator, network and faults | Packets instead of streams; loss on every path; crashes beside power losses | Stricter, except that a limited link queues at most 500 ms. `HeartbeatsFromGrowingQueueDoNotExtendLease` covers longer queues |
| `regression_seeds.h`, degraded-link seeds 32056 and 55714 | Unchanged, but the random draws have changed | **Weaker**: with each of three old bugs put back, all 8 default regression seeds passed. Unit tests caught two; `BackfillIsIncompleteUntilItsNewestSegmentIsSynced` now catches the third. The other bugs were not put back |
| Checker, P1, P2, P3, P7, P12 | By epoch; narrower excuses for lost logs | Stricter |
| Checker, P16, P17, P18 | Estimated encoder overload excuses a move, instead of a refusal | Stricter, except in `cpu_overload.json`, the one scenario that reaches the threshold. Justified there |
| Checker, liveness during a merge | Exempt for up to 120 s | Justified by P23, which is now checked. 0.2.0 stalled for good |
| `scenarios/`, `spec/` | No existing scenario or model test changed | Equal |
| `test_session_ends_promptly_when_the_publisher_is_killed` | 8 to 9 s | Justified: SRT's idle timeout rose from 2 to 6 s for P25. Still below the session timeout |
| `test_rendition_returns_inside_a_gop_after_a_long_pause` | A later second clip | Equal: the publisher is now paced |
| Single-track sessions, track pauses and a 3 s jump (`test_video.py`, `normalizer_test.cc`) | Placeholder tracks and held pictures | Justified by new behavior, with exact expectations |
| SRT key mask tests | Replaced by tests of the derived credentials | Stricter |
| `peer_datagram_test.cc` | Removed with the custom cipher | **Wrongly loosened**: nothing checked that datagrams hide their message. Restored. Bit flips and the replay window are now OpenSSL's, with one case each |
| `peer_framing_test.cc`, redial tests, `LinkEmulatorTest`, `RecordBatch` tests | Removed with their code | Justified. `link_test` and two fuzz targets cover the new transport |
| `RejectsNodeThatClaimsAnotherId` | Messages are attributed to the certificate | Equal: no claim is sent any more |
| Peer isolation, message order, idle close | One lane; 1 MiB messages; only the dialer's state | Slightly looser, justified: isolation acts on packets, and each side has its own idle timeout |
| Admin connection limit, `/play/` names, audience, `cpu_us_per_frame`, metric labels | Follow new behavior | Justified |
| `UsesLargePacketsOnlyWhileThePathPassesThemWithoutLoss` (new in 0.3.0) | The first frame after the MTU falls may take 150 ms instead of 120 | Looser, justified: a clean link now probes before it repeats packets. The limit rose in the commit of that change |
| `MovePolicyTest` (new in 0.3.0) | Two replicas report, and a link estimate replaces `input_delay` | Equal for the new rule. A late frame alone no longer moves a lease, and a new test says so |

The table covers commits up to 195d061. A second reviewer, who wrote none of these changes either, continued to cac8815:

| Test or check | Change | Verdict |
| --- | --- | --- |
| Simulator, `check_frames` (3537026) | After a merge of a rolled-back disk, a segment may match an earlier attempt | **The old check was wrong, and the new one too loose.** The survivors cannot have an attempt that only the lost suffix held. But it also excused segments under the old names, and let each segment and rendition match another attempt. Now only the new names qualify, and one attempt must match them all. 1,600 `--second-failure` seeds pass, and so do the five that had failed, replayed at 326a41b with this check |
| `regression_seeds.h` | Two more seeds; 36308 was the only test of its fix | **Weak**, see below |
| Load generator's origin | Monotonic instead of converted | Stricter in effect: no tolerance was added |
| `store_restore_test.cc`, `read_barrier_test.cc`, `test_network.h` | Only additions | Equal |

## Regression seeds

Any protocol change alters a seed's run, so the 18 seeds were only more random runs. They are removed.

| Seeds | Scripted test |
| --- | --- |
| 11320; 33136; 36308 | New, and each fails with its fix reverted: `ChannelLosesTheDiskReserveOnceItsBitrateRises`; `NewMemberHasItsShareOfTheDiskBeforeItsFirstTick`; `DetectsLostOwnWriteWhoseRevisionAnotherControllerRepeated` |
| 3815, 4143, 5822, 13893, 96195, 104130, 206815, 827985; maintenance 984, 1264, 1419, 10082; degraded link 32056, 55714 | Matched to existing tests by name or commit; their fixes were not reverted again |
| 18665 (a primary that is still marked down is unassigned) | None. It costs one needless move |

## From cac8815 to ec0f753

A third review, by a model that wrote none of these changes. "Restored" refers to the commit "Restore checks that test changes had loosened", which was ready only after the code freeze.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `regression_seeds.h`, seeds 32056 and 55714 | Removed | Justified, but **18665 lost its only test**. Restored as `KeepsReportingPrimaryThatIsStillMarkedDown`. The other matches above were not verified again |
| `EndsPlaylistAndSessionAndKeepsThePartialSegment` | 503 for 404 | Equal. The status is still exact, and the survivors cannot know that the segment was never listed |
| `GapInMediaTimeIsNoBacklog` | 10 for 11 | Stricter. 10 s of media in 9 s is 1 s ahead, which the old pacer ignored |
| `TimestampJumpDelaysNoFrame` | Runs through the segmenter | Equal: the same jump and assertion, on the production path |
| The SRT credential test | A gateway secret replaces the passphrase | Stricter: both credentials together no longer suffice. The restoring commit adds an empty secret |
| Checker, moves | Any move with the cause `off_air` is ignored | **Wrongly loosened**: a node could excuse its own move within a broadcast. Restored, with a history that must fail |
| `UsesSuppressedCabinetForExactlyTheTakeoversAboveTheBound` | 20 nodes per cabinet for 2 | **Loosened**: with 2 the excess is now -3, and this test no longer checked the bound there. Restored as an inequality |
| `BusyReceiverHandlesDatagramsFirst...` | `processing_delay` above 100 ms, for a reply timeout above 400 ms | Looser with the new estimate. That the timeout includes the delay is restored |
| `ScriptedCluster` | `frame_batch_duration` is 0 | **Looser, open**: scripted tests run without the default batching unless they enable it |
| `LoadShedderTest` | Removed with its class | **Loosened**: the replacement for the 15 s recovery omitted a 12-fold overload, and overloads of 6 to 14 s. All four tests have since returned as `RenditionWithdrawalTest`, with the same loads and limits. Its overloads also have a queue and refused joins |
| Checker, P15 (`list_cpu_overloads`) | Measured CPU use of 70% of the quotas excuses shedding | **Loosened**: wasted CPU time also excused a refusal. It now counts only up to an upper bound of the demand, 1.5 times the slowest measured cost; waste within that bound still excuses |
| `RestoresNoRenditionWhileJoinsAreRefused` | Utilization 0.6 for 0.75; restoration within 9 s for 6 s | Looser, but within P15 |
| Other `JoinRouterTest` and `CpuLimiterTest` cases | Follow the new overload controller | Justified by new behavior: refused joins withdraw no rendition |
| `RelayTreeTest` backoff | Measures a fallback instead of reading the factor | Equal or stricter: 5 s to recover for 20 s |
| The decoder crash test; `test_disks.py`; the simulator's history | Asserts a shared node; damages references too; checks parts and 404s after a rollback | Stricter |
| The other tests, `scenarios/`, `spec/` | Renames and additions | Equal |

## From 738633e to dc5f1c4

A fourth review, by a model that wrote none of these changes. It read the diffs, and reverted no fix. It found nothing that loses data, gives a wrong byte or crashes.
Two source changes have a cost. `should_deflect` refuses an admitted viewer's first playlist, even the lowest, [against P10](promise-check.md#second-check-at-dc5f1c4). An input that deadlocks the decoder would now be replayed without bound instead of concealed; none is known.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `expect_sound` (f16336c) | No longer allows 0.5 s of missing sound at the end | Stricter. It still ignores surplus sound, and a loss within the last 100 ms |
| Checker, P7 | Orders sessions by their first `READY`; probes continue after the run | Justified: that is the order in which a channel saves them. The deadlines are unchanged |
| Checker, `verification_failure`; `GapFetcher` | Records failed requests for skipped numbers; a timeout of 8 s for 1 s | Stricter for 404 and 410. `rendition_shed` is final and not flagged, so the checker misses P3 after a merge |
| Checker, P15 | CPU time beyond a bound of the demand excuses nothing | Stricter. It closes the open item above, up to 1.5 times the measured cost |
| Simulator, `fetch_interrupted_parts` | New | Stricter for P5, but **weak for P3**: it accepts `rendition_shed` for every listed part. Only `PartMergeTest` guards 60f475a |
| `merge_keeps_names` for P27 | Added, then removed | Equal. The simulator does not detect that defect for parts; `PartMergeTest` has the case |
| `BlockedWorkerIsKilled` | Replaced by `StoppedOrKilledWorkerIsReplacedAndLosesNoPicture` | Stricter: the process must end, and every picture must remain |
| `RefusesJoinsAndWithdrawsOnlyForViewers...`, `FollowsACpuQuotaThatChanges` | A withdrawal needs saturation, or viewers that do not adapt | Justified by new behavior. A new test covers viewers that adapt |
| `OverloadControllerTest`, `RenditionWithdrawalTest` | CPU goodput of 0.6 for 0.4; a 12-fold overload; four restored tests | Stricter, though the queueing model changed with the scheduler |
| `buffered_session_test.cc` | Default frame batches, and a wait of one batch | Stricter. The other scripted tests still run without batches |
| The page's failover with parts | Moved; B-frames, one buffered range, three more players | Stricter in Chromium. With `--firefox`, it checks only that the index never falls |
| Expected `Cache-Control`, `PART-HOLD-BACK` and steering; moved CPU and worker tests | New exact values; new files | Equal |

## From dc5f1c4 to 9cb6fc4

A fifth review, by a model that wrote none of these changes. No test was removed, and no tolerance widened. Two new tests were run against the earlier code; the others were only read.

| Test or check | Change | Verdict |
| --- | --- | --- |
| `JoinBudgetTest` | A join share of 0.8 for 0.5 | Equal: it follows the new constant, with the same tolerance and the same 0.25 for overdue segments |
| `QueueingModel` | Handshakes get 80% for 50% | Equal: it follows the server, and its tests' limits are unchanged |
| `MovesNoPrimaryOffALightlyLoadedNode`, `ControllersThatStartedTogether...` | New | Stricter. The second also requires six moves, so it cannot pass without any |
| `LoadMonitorTest` | Three new tests | Stricter. None has jitter, or the first seconds of a surge, which [both miss promises](promise-check.md#third-check-at-cccc054-and-45297c7) |
| `AcceptsButIssuesNoTicketsWhileShortOfCpu` | New | Stricter |
| `SessionCatchesUpAtANodeWhoseClockIsBehind` | New, for offsets of 0 to 30 s | Stricter |
| `SrtLossTest` | New | Stricter. It fails with the `vmesh-media` of cccc054, and passes with that of 45297c7 |
| `Pipeline::demux_file` | Calls `demux_output` | Equal |
| Checker, P15 and withdrawals | A refused playlist request is dated by its response, not its start | As strict: the excused interval shifts by the request's duration, and does not grow. It now accepts a request that began before the overload, and rejects one that ends after the recovery time. This covers every playlist request, blocking or not |
| `test_blocking_reload_is_refused_at_the_end_of_its_wait` | New | Stricter. Both of those cases fail with the earlier checker |

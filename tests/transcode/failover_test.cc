#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

TEST_F(TranscodeTest, StandbysTakeOverInRankOrder) {
  start_stream();
  for (const char* expected_holder : {"x", "y", "z"}) {
    EXPECT_EQ(get_holder(kHighLog), expected_holder);
    nodes[expected_holder].core.reset();
    send_frames(10);
  }
}

TEST_F(TranscodeTest, TakeoverAvoidsStandbyThatIsPersistentlySlow) {
  start_stream();
  processing_delays["y"] = 30ms;
  send_frames(24 * kFps - 11);
  nodes["x"].core.reset();
  send_frames(15);
  EXPECT_EQ(get_holder(kHighLog), "z");
  nodes["z"].core.reset();
  send_frames(15);
  EXPECT_EQ(get_holder(kHighLog), "y");
}

TEST_F(TranscodeTest, TakeoverKeepsItsOrderIfAllStandbysAreSlowOrOneWasBriefly) {
  start_stream();
  processing_delays = {{"y", 30ms}, {"z", 20ms}};
  send_frames(18 * kFps);
  processing_delays["y"] = 150ms;
  send_frames(4 * kFps);
  processing_delays.clear();
  nodes["x"].core.reset();
  send_frames(15);
  EXPECT_EQ(get_holder(kHighLog), "y");
}

TEST_F(TranscodeTest, UnlistedPrimaryKeepsItsLeaseAndDoesNotBecomeStandby) {
  start_stream();
  config.mutable_renditions(1)->mutable_candidates()->DeleteSubrange(0, 1);
  publish_config();
  send_frames(20);
  EXPECT_EQ(get_log_status("a", kHighLog).fence().promised_epoch(), 1);

  isolated_nodes = {"x"};
  send_frames(10);
  ASSERT_EQ(get_holder(kHighLog), "y");
  isolated_nodes.clear();
  int message_count = 0;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == "x" && send.message.log_number() == kHighLog) ++message_count;
    return false;
  };
  send_frames(60);
  EXPECT_EQ(message_count, 0);
}

TEST_F(TranscodeTest, PrimaryOfDeletedChannelStops) {
  start_stream();
  config.set_deleted(true);
  publish_config();
  EXPECT_EQ(nodes["x"].events.back().detail, "channel_deleted");
  EXPECT_TRUE(nodes["x"].core->create_report().primaries().empty());
}

TEST_F(TranscodeTest, OutageOf500MillisecondsKeepsEpoch) {
  start_stream();
  isolated_nodes = {"x"};
  send_frames(5);
  isolated_nodes.clear();
  send_frames(20);
  EXPECT_EQ(get_log_status("a", kHighLog).fence().promised_epoch(), 1);
  expect_complete_first_segment();
}

TEST_F(TranscodeTest, TakeoverWithinSegmentContinuesFromLastChunk) {
  nodes["x"].settings.chunk_duration = 200ms;
  start_stream();
  nodes["x"].core.reset();
  send_frames(10);
  expect_complete_first_segment();
  EXPECT_EQ(nodes["y"].encoded_frame_count, 3 * 10);
}

TEST_F(TranscodeTest, FirstStandbyFetchesFramesBeforeLeaseExpiresAndDoesNotEncode) {
  nodes["x"].settings.chunk_duration = 200ms;
  start_stream();
  nodes["x"].core.reset();
  std::map<NodeId, int> record_counts;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.message.log_number() != kHighLog) return false;
    record_counts[send.destination] += send.message.log().read_reply().records_size();
    return false;
  };
  send_frames(5);
  // The replicas have not learned the commit of the last chunk, which has two frames.
  EXPECT_EQ(record_counts["y"], 2 + 5);
  EXPECT_EQ(nodes["y"].encoded_frame_count, 0);
  send_frames(5);
  expect_complete_first_segment();
  EXPECT_EQ(record_counts["y"], 2 + 10);
  EXPECT_EQ(record_counts["z"], 0);
}

TEST_F(TranscodeTest, StandbyStopsFetchingAfterOutage) {
  start_stream();
  isolated_nodes = {"x"};
  send_frames(5);
  isolated_nodes.clear();
  send_frames(5);
  int reply_count = 0;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.destination == "y" && send.message.log().has_read_reply()) ++reply_count;
    return false;
  };
  send_frames(5);
  EXPECT_EQ(reply_count, 0);
}

TEST_F(TranscodeTest, SegmentIsSavedIfWritersGetNoAcknowledgementOfFramesOrCommitRecords) {
  start_stream();
  drop_filter = [log_numbers = std::set<LogNumber>{kFrameLog}](const NodeId&,
                                                               const SendMessage& send) mutable {
    for (const pb::Record& record : send.message.log().append_request().records()) {
      if (!record.has_chunk()) log_numbers.insert(send.message.log_number());
    }
    return send.message.log().has_append_reply() && log_numbers.contains(send.message.log_number());
  };
  send_frames(10);
  expect_complete_first_segment();
}

TEST_F(TranscodeTest, PrimaryEncodesNoFrameThatNextEpochReplaces) {
  start_stream();
  // Only the primaries' source receives these frames, and it takes no part in the next grant.
  drop_filter = [](const NodeId& source, const SendMessage& send) {
    const pb::LogMessage& body = send.message.log();
    return body.has_copy_reply() || (source == "a" && body.has_lease_reply()) ||
           (source == "d" && send.message.log_number() == kFrameLog && send.destination != "a" &&
            body.has_append_request());
  };
  send_frames(3);
  EXPECT_EQ(nodes["x"].encoded_frame_count, 3 * 10);
  send_hello("z", create_hello(1, 2));
  ASSERT_EQ(describe_last_reply(), "READY 10");
  drop_filter = nullptr;
  send_frames(10);
  expect_complete_first_segment();
  EXPECT_EQ(nodes["x"].encoded_frame_count, 3 * 20);
}

TEST_F(TranscodeTest, ResumedSessionOfSilentIngestNodeNeedsNoProbe) {
  start_stream();
  nodes["d"].core.reset();
  advance_time(600ms);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log_number() == kFrameLog &&
           send.message.log().lease_request().epoch() != 0;
  };
  send_hello("z", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 10");
}

TEST_F(TranscodeTest, OutageOf590MillisecondsKeepsEpochAtEveryHeartbeatPhase) {
  start_stream();
  for (int index = 0; index < 10; ++index) {
    isolated_nodes = {"x"};
    advance_time(590ms);
    isolated_nodes.clear();
    send_frames(2);
  }
  EXPECT_EQ(get_log_status("a", kHighLog).fence().promised_epoch(), 1);
}

TEST_F(TranscodeTest, ChunksShrinkTowardsEndOfSegment) {
  nodes["x"].settings.chunk_duration = 700ms;
  std::vector<std::uint32_t> frame_counts;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.destination != "a" || send.message.log_number() != kHighLog) return false;
    for (const pb::Record& record : send.message.log().append_request().records()) {
      if (!record.has_chunk()) continue;
      frame_counts.push_back(record.state().checkpoint().segment_frame_count());
    }
    return false;
  };
  start_stream();
  send_frames(10);
  EXPECT_EQ(frame_counts, (std::vector<std::uint32_t>{6, 10, 12, 14, 16, 17, 18, 19, 0}));
}

TEST_F(TranscodeTest, PrimaryReplacesSilentFrameSourceWhileNoFrameArrives) {
  NodeId frame_source;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.message.log_number() == kHighLog &&
        send.message.log().read_request().limit_index() != 0) {
      frame_source = send.destination;
    }
    return false;
  };
  start_stream();
  const NodeId lost_source = frame_source;
  nodes.at(lost_source).core.reset();
  advance_time(400ms);
  EXPECT_NE(frame_source, lost_source);
}

TEST_F(TranscodeTest, ReplicaTicksWhenLeaseExpires) {
  nodes["a"].settings.lease_duration = 663ms;
  start_stream();
  nodes["x"].core.reset();
  std::set<MonotonicTime> aligned_times;
  for (int index = 0; index < 66; ++index) {
    advance_time(10ms);
    const MonotonicTime time = nodes["a"].core->get_next_tick_time();
    if (time.time_since_epoch() % 10ms == 3ms) aligned_times.insert(time);
  }
  EXPECT_EQ(aligned_times.size(), 1);
}

TEST_F(TranscodeTest, PrimaryWithHungEncoderIsDeposed) {
  start_stream();
  nodes["x"].encoder_hangs = true;
  send_frames(12);
  EXPECT_EQ(get_holder(kHighLog), "x");
  send_frames(10);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_cause(), "no_progress");
}

TEST_F(TranscodeTest, HungPrimaryThatIsFencedAtOneReplicaDoesNotAcquireLeaseAgain) {
  nodes["x"].settings.chunk_duration = 200ms;
  start_stream();
  nodes["x"].encoder_hangs = true;
  nodes["x"].events.clear();
  drop_filter = [](const NodeId& source, const SendMessage& send) {
    return source != "x" && send.destination != "a" && send.message.log().has_lease_request();
  };
  send_frames(17);
  EXPECT_EQ(std::ranges::count(nodes["x"].events, "lease_lost", &Event::name), 3);
  EXPECT_EQ(std::ranges::count(nodes["x"].events, "lease_acquired", &Event::name), 0);
}

TEST_F(TranscodeTest, StoppingPrimaryHandsOverAtKeyframeAndThenMayExit) {
  start_stream();
  deliver_input("x", StopRequest{});
  send_frames(9);
  EXPECT_EQ(get_holder(kHighLog), "x");
  EXPECT_FALSE(nodes["x"].core->can_exit());
  send_frames(1);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_cause(), "drain");
  EXPECT_EQ(nodes["y"].encoded_frame_count, 0);
  expect_complete_first_segment();
  send_frames(16);
  EXPECT_TRUE(nodes["x"].core->can_exit());
}

TEST_F(TranscodeTest, BothStandbysLogCheckpointOfHandoverIfGrantOvertakesIt) {
  start_stream();
  drop_filter = [](const NodeId& source, const SendMessage& send) {
    return source == "x" && send.message.log().has_standby_checkpoint();
  };
  deliver_input("x", StopRequest{});
  send_frames(11);
  ASSERT_EQ(get_holder(kHighLog), "y");
  EXPECT_TRUE(has_logged_checkpoint("y", 1));
  EXPECT_TRUE(has_logged_checkpoint("z", 1));
}

TEST_F(TranscodeTest, CheckpointIsRepeatedUntilStandbyAnswers) {
  start_stream();
  isolated_nodes = {"z"};
  send_frames(11);
  ASSERT_FALSE(has_logged_checkpoint("z", 1));
  isolated_nodes.clear();
  send_frames(3);
  EXPECT_TRUE(has_logged_checkpoint("z", 1));
}

TEST_F(TranscodeTest, StoppingPrimaryWithoutQuorumMayExitWithin5Seconds) {
  start_stream();
  isolated_nodes = {"x"};
  deliver_input("x", StopRequest{});
  advance_time(5s);
  EXPECT_TRUE(nodes["x"].core->can_exit());
}

TEST_F(TranscodeTest, DrainedStandbyTakesOverOnlyAsLastCandidate) {
  start_stream();
  pb::Message message;
  pb::NodeInfo& info = *message.mutable_control()->mutable_push()->add_nodes();
  info.set_id("y");
  info.set_lifecycle(pb::LIFECYCLE_DRAINED);
  deliver_input("y", PeerMessage{"controller", message});
  for (const char* expected_holder : {"x", "z", "y"}) {
    EXPECT_EQ(get_holder(kHighLog), expected_holder);
    nodes[expected_holder].core.reset();
    send_frames(15);
  }
}

TEST_F(TranscodeTest, HandoverAppliesToOneEpochOnly) {
  start_stream();
  pb::Handover& handover = *config.mutable_renditions(1)->mutable_handover();
  handover.set_epoch(1);
  handover.set_successor("z");
  publish_config();
  send_frames(10);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_EQ(get_cause(), "rebalance");
  EXPECT_EQ(get_holder(kLowLog), "x");
  isolated_nodes = {"z"};
  send_frames(10);
  isolated_nodes.clear();
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "x");
}

TEST_F(TranscodeTest, StoppingIngestNodeDisconnectsBroadcasterAfterItsSegment) {
  start_stream();
  deliver_input("d", StopRequest{});
  send_frames(9);
  EXPECT_EQ(describe_last_reply(), "ACK 19");
  send_frames(1);
  EXPECT_TRUE(describe_last_reply().ends_with(R"("retryable":true})"));
  send_hello("d", create_hello(1, 2));
  EXPECT_TRUE(describe_last_reply().ends_with(R"("retryable":true})"));
  send_hello("a", create_hello(1, 3));
  EXPECT_EQ(describe_last_reply(), "READY 20");
}

TEST_F(TranscodeTest, StatisticsCountTakeoverAndTheDelayThatItCauses) {
  start_stream();
  send_frames(8);
  nodes["x"].core.reset();
  send_frames(10);
  EXPECT_EQ(nodes["y"].core->get_statistics().takeover_counts[1], 3);  // lease_expired.
  const DelayHistogram& delays = nodes["a"].core->get_statistics().segment_delay;
  EXPECT_EQ(delays.counts[0], 1);  // The source rendition.
  EXPECT_NEAR(delays.sum_seconds, 3 * 0.6, 0.3);
  EXPECT_EQ(nodes["a"].core->count_stalled_renditions(), 0);
  isolated_nodes = {"y", "z"};
  send_frames(70);
  EXPECT_EQ(nodes["a"].core->count_stalled_renditions(), 3);
}

TEST_F(TranscodeTest, RenditionThatLosesItsDecoderContinuesUnderTheSameEpoch) {
  start_stream();
  nodes["x"].lost_decoder_count = 3;
  send_frames(15);
  EXPECT_EQ(nodes["x"].lost_decoder_count, 0);
  EXPECT_EQ(get_log_status("a", kHighLog).fence().promised_epoch(), 1);
  EXPECT_EQ(nodes["x"].encoded_frame_count, 3 * 25);
  expect_complete_first_segment();
}

TEST_F(TranscodeTest, RenditionsOnOneNodeReceiveEachFrameOnce) {
  start_stream();
  int record_count = 0;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.destination == "x") record_count += send.message.log().read_reply().records_size();
    return false;
  };
  send_frames(100);
  EXPECT_EQ(record_count, 100);
  EXPECT_EQ(nodes["x"].encoded_frame_count, 3 * 110);
}

TEST_F(TranscodeTest, FrameRecordWithoutFpsIsDiscarded) {
  start_stream();
  pb::Message message = create_message(kHighLog);
  pb::Record& record = *message.mutable_log()->mutable_read_reply()->add_records();
  record.set_index(get_log_status("a", kFrameLog).commit_index() + 1);
  record.mutable_frame();
  send_request("x", message);
  send_frames(10);
  expect_complete_first_segment();
}

}  // namespace
}  // namespace vmesh::test

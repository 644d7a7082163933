#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

constexpr LogNumber kHighLog = 2;
constexpr LogNumber kMiddleLog = 3;
constexpr LogNumber kLowLog = 4;

// Three transcoded renditions of one core each, with candidates x, y and z.
class TranscodeTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_stream(double primary_cores = 4, double standby_cores = 4) {
    nodes["x"].settings.self.set_cores(primary_cores);
    for (const char* node_id : {"y", "z"}) nodes[node_id].settings.self.set_cores(standby_cores);
    config.mutable_renditions(0)->add_candidates("d");
    for (const char* name : {"high", "middle", "low"}) {
      pb::RenditionConfig& rendition = *config.add_renditions();
      rendition.set_name(name);
      rendition.set_width(width);
      rendition.set_cpu_us_per_frame(frame_cost_us);
      for (const char* node_id : {"x", "y", "z"}) rendition.add_candidates(node_id);
    }
    start_cluster();
    send_hello("d");
    send_frames(10);
  }

  // Pauses the high rendition, and crashes its primary after `frame_count` frames. Node y, which
  // takes over, has enough cores.
  void take_over_paused_rendition(int frame_count) {
    drop_filter = [](const NodeId&, const SendMessage& send) {
      return send.message.log().has_standby_status();  // Prevents a handover.
    };
    start_stream(2.5);
    send_frames(frame_count);
    ASSERT_TRUE(get_live_edge(kHighLog).paused());
    nodes["x"].core.reset();
  }

  NodeId get_holder(LogNumber number) { return get_log_status("a", number).fence().holder(); }
  std::string get_cause() { return get_log_status("a", kHighLog).tail().epoch_start().cause(); }
  pb::LiveEdge get_live_edge(LogNumber number) { return get_log_status("a", number).live_edge(); }

  bool has_logged_checkpoint(const NodeId& node_id, Sequence next_sequence) {
    return std::ranges::any_of(nodes[node_id].events, [&](const Event& event) {
      return event.name == "checkpoint_received" && event.log_id.number == kHighLog &&
             event.sequence == next_sequence;
    });
  }

  void expect_complete_first_segment() {
    EXPECT_EQ(nodes["a"].segments.at({{kChannelId, kHighLog}, 0})->body(),
              "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16,17,18,19,");
  }

  std::uint32_t width = 0;  // Above 0, the renditions have a decoder.
  std::uint32_t frame_cost_us = 1'000'000 / kFps;
};

TEST_F(TranscodeTest, StandbysTakeOverInRankOrder) {
  start_stream();
  for (const char* expected_holder : {"x", "y", "z"}) {
    EXPECT_EQ(get_holder(kHighLog), expected_holder);
    nodes[expected_holder].core.reset();
    send_frames(10);
  }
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
  start_stream();
  nodes["x"].core.reset();
  send_frames(10);
  expect_complete_first_segment();
  EXPECT_EQ(nodes["y"].encoded_frame_count, 3 * 10);
}

TEST_F(TranscodeTest, FirstStandbyFetchesFramesBeforeLeaseExpiresAndDoesNotEncode) {
  start_stream();
  nodes["x"].core.reset();
  std::map<NodeId, int> record_counts;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    if (send.message.log_number() != kHighLog) return false;
    record_counts[send.destination] += send.message.log().read_reply().records_size();
    return false;
  };
  send_frames(5);
  EXPECT_EQ(record_counts["y"], 5);
  EXPECT_EQ(nodes["y"].encoded_frame_count, 0);
  send_frames(5);
  expect_complete_first_segment();
  EXPECT_EQ(record_counts["y"], 10);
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

TEST_F(TranscodeTest, SegmentIsSavedIfWritersGetNoAcknowledgement) {
  start_stream();
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_append_reply();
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
  EXPECT_EQ(frame_counts, (std::vector<std::uint32_t>{7, 14, 17, 19, 0}));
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
  int aligned_count = 0;
  for (int index = 0; index < 66; ++index) {
    advance_time(10ms);
    aligned_count += nodes["a"].core->get_next_tick_time().time_since_epoch() % 10ms == 3ms ? 1 : 0;
  }
  EXPECT_EQ(aligned_count, 1);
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

TEST_F(TranscodeTest, OverloadPausesTopRenditionFirst) {
  start_stream(2.5, 0.1);
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
  EXPECT_FALSE(get_live_edge(kMiddleLog).paused());
}

TEST_F(TranscodeTest, PauseWaitsForTheEndOfASegmentThatHasAPart) {
  config.set_low_latency(true);
  start_stream(4, 0.1);
  config.mutable_renditions(1)->set_cpu_us_per_frame(2'500'000 / kFps);
  nodes["x"].frame_cost = 1ms;
  publish_config();
  send_frames(8);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  send_frames(10);
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
  EXPECT_FALSE(get_live_edge(kMiddleLog).paused());
  EXPECT_EQ(get_log_status("a", kHighLog).tail().state().checkpoint().segment_frame_count(), 0);
  expect_complete_first_segment();
}

TEST_F(TranscodeTest, OverloadNeverPausesLowestRendition) {
  start_stream(0.5, 0.1);
  EXPECT_TRUE(get_live_edge(kMiddleLog).paused());
  EXPECT_FALSE(get_live_edge(kLowLog).paused());
}

TEST_F(TranscodeTest, PausedRenditionIsHandedOverToStandbyWithSpareCores) {
  start_stream(2.5);
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_cause(), "cpu_overload");
  EXPECT_EQ(get_holder(kMiddleLog), "x");
}

TEST_F(TranscodeTest, HandoversDoNotShareOneOfferOfStandby) {
  start_stream(1.5, 1.5);
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_holder(kMiddleLog), "z");
  EXPECT_EQ(get_holder(kLowLog), "x");
  for (const LogNumber number : {kHighLog, kMiddleLog})
    EXPECT_FALSE(get_live_edge(number).paused());
}

TEST_F(TranscodeTest, TwoPrimariesDoNotShareOneOfferOfStandby) {
  nodes["x"].settings.self.set_cores(0.9);
  nodes["z"].settings.self.set_cores(0.9);
  nodes["y"].settings.self.set_cores(1.5);
  config.mutable_renditions(0)->add_candidates("d");
  for (const char* primary : {"x", "z", "d"}) {
    pb::RenditionConfig& rendition = *config.add_renditions();
    rendition.set_name(primary);
    rendition.set_cpu_us_per_frame(1'000'000 / kFps);
    for (const char* node_id : {primary, "y"}) rendition.add_candidates(node_id);
  }
  start_cluster();
  send_hello("d");
  send_frames(60);
  EXPECT_EQ(nodes["y"].core->create_report().primaries_size(), 1);
  EXPECT_FALSE(nodes["y"].core->create_report().cpu_overloaded());
}

// Node y has cores only for the high rendition, and x for one of the other two.
class DisplacementTest : public TranscodeTest {
 protected:
  void watch_renditions(std::uint32_t high_audience, std::uint32_t middle_audience) {
    nodes["x"].settings.self.set_cores(1.5);
    nodes["y"].settings.self.set_cores(1.3);
    config.mutable_renditions(0)->add_candidates("d");
    for (const auto& [name, primary] : {std::pair{"high", "y"}, {"middle", "x"}, {"low", "x"}}) {
      pb::RenditionConfig& rendition = *config.add_renditions();
      rendition.set_name(name);
      rendition.add_candidates(primary);
    }
    config.mutable_renditions(2)->add_candidates("y");
    start_cluster();
    send_hello("d");
    for (Sequence sequence = 0; sequence < 8; ++sequence) {
      send_frames(2 * kFps);
      request_segment("high", sequence, high_audience);
      request_segment("middle", sequence, middle_audience);
      if (sequence != 3) continue;
      for (int index = 1; index <= 3; ++index)
        config.mutable_renditions(index)->set_cpu_us_per_frame(1'000'000 / kFps);
      publish_config();
    }
  }

 private:
  void request_segment(const std::string& rendition, Sequence sequence, std::uint32_t count) {
    deliver_input("a", ViewerRequest{.request_id = ++request_id_,
                                     .kind = ViewerRequest::Kind::kSegment,
                                     .channel = "live",
                                     .rendition = rendition,
                                     .sequence = sequence,
                                     .request_count = count});
  }

  RequestId request_id_ = 0;
};

TEST_F(DisplacementTest, WatchedRenditionTakesTheCoresOfAMuchLessWatchedOne) {
  watch_renditions(10, 100);
  EXPECT_EQ(get_holder(kMiddleLog), "y");
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
  for (const auto& [node_id, node] : nodes) {
    for (const Event& event : node.events)
      EXPECT_FALSE(event.name == "rendition_paused" && event.log_id.number == kMiddleLog);
  }
}

TEST_F(DisplacementTest, SimilarAudiencesMoveNoRendition) {
  watch_renditions(70, 100);
  EXPECT_EQ(get_holder(kMiddleLog), "x");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

TEST_F(TranscodeTest, StarvedNodeResumesRenditionOnlyOnceItsEncodersAreFaster) {
  frame_cost_us = 30'000;
  nodes["x"].frame_cost = 40ms;
  start_stream(1, 0.01);
  send_frames(15 * kFps);
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(get_live_edge(kHighLog).paused()) << "second=" << second;
    send_frames(kFps);
  }
  nodes["x"].frame_cost = 20ms;
  send_frames(5 * kFps);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

TEST_F(TranscodeTest, ShortPauseIsBackfilled) {
  take_over_paused_rendition(20);
  send_frames(20);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 0);
  expect_complete_first_segment();
}

TEST_F(TranscodeTest, SlowBackfillEndsInNewGeneration) {
  take_over_paused_rendition(50);
  nodes["y"].frame_cost = 25ms;
  send_frames(100);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 1);
}

TEST_F(TranscodeTest, LongPauseStartsNewGenerationAtSegmentBoundary) {
  take_over_paused_rendition(110);
  send_frames(45);
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 1);
  EXPECT_EQ(get_live_edge(kHighLog).first_sequence(), 7);
  const pb::LiveEdge live_edge = get_live_edge(kHighLog);
  ASSERT_EQ(live_edge.skipped_ranges_size(), 1);
  EXPECT_EQ(live_edge.skipped_ranges(0).begin(), 0);
  EXPECT_EQ(live_edge.skipped_ranges(0).end(), 7);
  EXPECT_EQ(get_live_edge(kHighLog).next_sequence(), get_live_edge(kSourceLog).next_sequence());
}

TEST_F(TranscodeTest, PausedPrimaryReleasesLeaseIfEncoderFailsDuringBackfill) {
  take_over_paused_rendition(10);
  nodes["y"].encoder_fails = true;
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

TEST_F(TranscodeTest, PausedPrimaryReleasesLeaseIfEncoderHangsDuringBackfill) {
  take_over_paused_rendition(10);
  nodes["y"].encoder_hangs = true;
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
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

TEST_F(TranscodeTest, RenditionsOnOneNodePayForOneDecoder) {
  width = 640;
  start_stream(2.9, 0.1);  // Each of the three cores includes 0.08 for a decoder.
  send_frames(30);
  EXPECT_EQ(get_holder(kHighLog), "x");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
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

// Pauses, handovers and backfills of renditions whose node lacks cores.

#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

class CpuOverloadTest : public TranscodeTest {
 protected:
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
};

TEST_F(CpuOverloadTest, OverloadPausesTopRenditionFirst) {
  start_stream(2.5, 0.1);
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
  EXPECT_FALSE(get_live_edge(kMiddleLog).paused());
}

TEST_F(CpuOverloadTest, PauseWaitsForTheEndOfASegmentThatHasAPart) {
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

TEST_F(CpuOverloadTest, OverloadNeverPausesLowestRendition) {
  start_stream(0.5, 0.1);
  EXPECT_TRUE(get_live_edge(kMiddleLog).paused());
  EXPECT_FALSE(get_live_edge(kLowLog).paused());
}

TEST_F(CpuOverloadTest, PausedRenditionIsHandedOverToStandbyWithSpareCores) {
  start_stream(2.5);
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_cause(), "cpu_overload");
  EXPECT_EQ(get_holder(kMiddleLog), "x");
}

TEST_F(CpuOverloadTest, PrimaryWithoutAFrameAssumesNoLoad) {
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_read_reply();
  };
  start_stream(4, 0.1);
  for (const Event& event : nodes["x"].events) EXPECT_NE(event.name, "rendition_paused");
}

TEST_F(CpuOverloadTest, PauseWaitsBrieflyForTheReplyToAHandoverRequest) {
  start_stream();
  send_frames(15);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_standby_status();
  };
  config.mutable_renditions(1)->set_cpu_us_per_frame(2'500'000 / kFps);
  nodes["x"].frame_cost = 1ms;
  publish_config();
  send_frames(9);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  send_frames(12);
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
}

TEST_F(CpuOverloadTest, HandoversDoNotShareOneOfferOfStandby) {
  start_stream(1.5, 1.5);
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "y");
  EXPECT_EQ(get_holder(kMiddleLog), "z");
  EXPECT_EQ(get_holder(kLowLog), "x");
  for (const LogNumber number : {kHighLog, kMiddleLog})
    EXPECT_FALSE(get_live_edge(number).paused());
}

TEST_F(CpuOverloadTest, TwoPrimariesDoNotShareOneOfferOfStandby) {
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

TEST_F(CpuOverloadTest, StarvedNodeResumesRenditionOnlyOnceItsEncodersAreFaster) {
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

TEST_F(CpuOverloadTest, ShortPauseIsBackfilled) {
  take_over_paused_rendition(20);
  send_frames(20);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 0);
  expect_complete_first_segment();
}

TEST_F(CpuOverloadTest, SlowBackfillEndsInNewGeneration) {
  take_over_paused_rendition(50);
  nodes["y"].frame_cost = 25ms;
  send_frames(100);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 1);
}

TEST_F(CpuOverloadTest, LongPauseStartsNewGenerationAtSegmentBoundary) {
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

TEST_F(CpuOverloadTest, PausedPrimaryReleasesLeaseIfEncoderFailsDuringBackfill) {
  take_over_paused_rendition(10);
  nodes["y"].encoder_fails = true;
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

TEST_F(CpuOverloadTest, PausedPrimaryReleasesLeaseIfEncoderHangsDuringBackfill) {
  take_over_paused_rendition(10);
  nodes["y"].encoder_hangs = true;
  send_frames(60);
  EXPECT_EQ(get_holder(kHighLog), "z");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

TEST_F(CpuOverloadTest, RenditionsOnOneNodePayForOneDecoder) {
  width = 640;
  start_stream(2.9, 0.1);  // Each of the three cores includes 0.08 for a decoder.
  send_frames(30);
  EXPECT_EQ(get_holder(kHighLog), "x");
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
}

}  // namespace
}  // namespace vmesh::test

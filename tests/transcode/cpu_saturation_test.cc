// What nodes shed and refuse while messages keep waiting for their protocol threads.

#include <gmock/gmock.h>

#include "link/processing_delay.h"
#include "runtime/saturation_detector.h"
#include "transcode/transcode_fixture.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

class CpuSaturationTest : public TranscodeTest {
 protected:
  void set_processing_delays(Duration delay) {
    for (const auto& [node_id, node] : nodes) processing_delays[node_id] = delay;
  }

  const ViewerResponse& join_channel(const NodeId& node_id) {
    ViewerRequest request;
    request.kind = ViewerRequest::Kind::kJoin;
    request.channel = "live";
    deliver_input(node_id, request);
    send_frames(10);
    return nodes[node_id].viewer_response;
  }
};

TEST(SaturationDetectorTest, IgnoresStallsAndQuotaPeriods) {
  const std::vector<std::pair<Duration, Duration>> stalls = {{100ms, 100ms}, {500ms, 2s}, {3s, 4s}};
  for (const auto& [wait, interval] : stalls) {
    SaturationDetector detector;
    link::ProcessingDelay delay;
    for (MonotonicTime now(1h); now < MonotonicTime(62min); now += 50ms) {
      if (now.time_since_epoch() % interval == 0s) delay.record_wait(wait, now);
      detector.add_sample(delay.get_delay(now), now);
      ASSERT_FALSE(detector.is_saturated()) << "wait_ms=" << wait / 1ms;
    }
  }
}

TEST(SaturationDetectorTest, DetectsWaitsThatDecayBeforeEachTick) {
  SaturationDetector detector;
  link::ProcessingDelay delay;
  for (MonotonicTime now(1h); now < MonotonicTime(1h + 5s); now += 350ms) {
    detector.add_sample(delay.get_delay(now), now);  // The tick precedes the waiting messages.
    delay.record_wait(300ms, now + 1ms);
    detector.add_sample(delay.get_delay(now + 1ms), now + 1ms);
  }
  EXPECT_TRUE(detector.is_saturated());
}

TEST_F(CpuSaturationTest, IngestNodeRefusesNewBroadcastUntilItRecovers) {
  start_cluster();
  processing_delays["d"] = 400ms;
  advance_time(4s);
  send_hello("d");
  EXPECT_THAT(describe_last_reply(), HasSubstr("overloaded"));
  processing_delays.clear();
  advance_time(8s);
  send_hello("d", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 0");
}

TEST_F(CpuSaturationTest, NewBroadcastNeedsAQuorumOfUnsaturatedReplicas) {
  start_cluster();
  processing_delays = {{"a", 400ms}, {"b", 400ms}};
  advance_time(4s);
  send_hello("d");
  EXPECT_THAT(describe_last_reply(), HasSubstr("overloaded"));
  processing_delays.erase("b");
  advance_time(8s);
  send_hello("d", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 0");
}

TEST_F(CpuSaturationTest, AcceptsResumedAndReconnectedPublishers) {
  start_stream();
  set_processing_delays(400ms);
  send_frames(50);
  send_hello("x", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 60");
  send_ingest(ingest::kEnd);
  advance_time(2s);
  send_hello("x", create_hello(2, 1));
  EXPECT_EQ(describe_last_reply(), "READY 0");
}

TEST_F(CpuSaturationTest, RefusesJoinsUntilItRecovers) {
  start_stream();
  set_processing_delays(400ms);
  send_frames(40);
  EXPECT_EQ(join_channel("a").status, 503);
  processing_delays.clear();
  send_frames(80);
  EXPECT_EQ(join_channel("a").status, 200);
}

TEST_F(CpuSaturationTest, PausesTopRenditionsWithoutMovingThemAndResumesThem) {
  start_stream();
  processing_delays["x"] = 400ms;
  send_frames(50);
  EXPECT_TRUE(get_live_edge(kHighLog).paused());
  EXPECT_FALSE(get_live_edge(kLowLog).paused());
  processing_delays.clear();
  send_frames(120);
  for (const LogNumber number : {kHighLog, kMiddleLog, kLowLog}) {
    EXPECT_FALSE(get_live_edge(number).paused());
    EXPECT_EQ(get_log_status("a", number).fence().promised_epoch(), 1);
  }
}

TEST_F(CpuSaturationTest, RefusesNewBroadcastsWhileRenditionsStayPaused) {
  start_stream();
  processing_delays["x"] = 400ms;
  send_frames(50);
  processing_delays["x"] = 150ms;
  send_frames(30);
  ASSERT_TRUE(get_live_edge(kHighLog).paused());
  bool is_refusing = false;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    is_refusing |= send.message.log().lease_request().is_saturated();
    return false;
  };
  send_hello("x", create_hello(2, 1));
  EXPECT_TRUE(is_refusing);
}

TEST_F(CpuSaturationTest, StopsSheddingUnderADelayBelowSaturation) {
  start_stream();
  processing_delays["x"] = 400ms;
  send_frames(50);
  processing_delays["x"] = 150ms;
  send_frames(150);
  for (const LogNumber number : {kHighLog, kMiddleLog})
    EXPECT_FALSE(get_live_edge(number).paused());
  bool is_refusing = false;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    is_refusing |= send.message.log().lease_request().is_saturated();
    return false;
  };
  send_hello("x", create_hello(2, 1));
  EXPECT_FALSE(is_refusing);
}

TEST_F(CpuSaturationTest, InterruptedBackfillIsNotRepeated) {
  start_stream();
  const auto saturate_until_pause = [&] {
    const auto count_pauses = [&] {
      return std::ranges::count_if(nodes["x"].events, [](const Event& event) {
        return event.name == "rendition_paused" && event.log_id.number == kHighLog;
      });
    };
    const auto pause_count = count_pauses();
    processing_delays["x"] = 400ms;
    for (int index = 0; index < 5 * kFps && count_pauses() == pause_count; ++index) send_frames(1);
    ASSERT_GT(count_pauses(), pause_count);
    processing_delays.clear();
  };
  saturate_until_pause();
  nodes["x"].frame_cost = 33ms;  // Three renditions leave no time for a backlog.
  send_frames(15);
  saturate_until_pause();
  ASSERT_TRUE(get_live_edge(kHighLog).paused());
  nodes["x"].frame_cost = {};
  send_frames(50);
  EXPECT_FALSE(get_live_edge(kHighLog).paused());
  EXPECT_EQ(get_live_edge(kHighLog).generation(), 1);
}

TEST_F(CpuSaturationTest, BatchesFramesOfLowLatencyChannel) {
  config.set_low_latency(true);
  start_stream();
  set_processing_delays(400ms);
  const std::size_t reply_count = get_ingest_replies().size();
  send_frames(30);
  EXPECT_EQ(describe_last_reply(), "ACK 40");
  EXPECT_LE(get_ingest_replies().size() - reply_count, 12);
}

}  // namespace
}  // namespace vmesh::test

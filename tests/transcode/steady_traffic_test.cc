#include <gmock/gmock.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

// Node d ingests with the default batches. The source rendition has candidates x and y.
class SteadyTrafficTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_stream() {
    nodes["d"].settings.frame_batch_duration = Settings().frame_batch_duration;
    for (const char* node_id : {"x", "y"}) config.mutable_renditions(0)->add_candidates(node_id);
    start_cluster();
    send_hello("d");
    advance_time(1s);
    drop_filter = [this](const NodeId& source, const SendMessage& send) {
      const pb::LogMessage& body = send.message.log();
      if (source == "d" && send.destination == "a" && body.has_append_request()) {
        batch_sizes.push_back(body.append_request().records_size());
      }
      heartbeat_count +=
          static_cast<int>(source == "x" && send.destination == "a" && body.has_heartbeat());
      if (source != "a" || send.destination != "x" || !body.has_heartbeat_reply()) return false;
      ++reply_count;
      return drops_replies;
    };
  }

  std::vector<int> batch_sizes;  // From d to a.
  int heartbeat_count = 0;       // From x to a.
  int reply_count = 0;
  bool drops_replies = false;
};

TEST_F(SteadyTrafficTest, BatchesShrinkTowardsSegmentEndAndDelayNoSegment) {
  start_stream();
  send_frames(2 * kFps - 1);
  send_ingest(ingest::kFrame, ingest::encode_frame_index(2 * kFps - 1) + "payload");
  EXPECT_THAT(batch_sizes, ElementsAre(5, 5, 5, 4, 1));
  EXPECT_TRUE(nodes["a"].segments.contains({{kChannelId, kSourceLog}, 0}));
}

TEST_F(SteadyTrafficTest, LowLatencyChannelHasNoBatches) {
  config.set_low_latency(true);
  start_stream();
  send_frames(2 * kFps);
  EXPECT_EQ(batch_sizes.size(), 2 * kFps);
  EXPECT_THAT(batch_sizes, Each(1));
}

TEST_F(SteadyTrafficTest, EncoderThatIsBehindAtSegmentEndGetsSingleFramesForAMinute) {
  start_stream();
  nodes["x"].frame_cost = 115ms;
  send_frames(2 * kFps);
  nodes["x"].frame_cost = 10ms;
  send_frames(2 * kFps);
  batch_sizes.clear();
  send_frames(56 * kFps);
  EXPECT_EQ(batch_sizes, std::vector<int>(std::size_t{56} * kFps, 1));
  send_frames(6 * kFps);
  EXPECT_THAT(batch_sizes, testing::Contains(5));
}

TEST_F(SteadyTrafficTest, IncompleteBatchIsCommittedAfterDisconnect) {
  start_stream();
  send_frames(1);
  EXPECT_THAT(batch_sizes, IsEmpty());
  deliver_input("d", IngestClosed{1});
  advance_time(200ms);
  EXPECT_EQ(get_log_status("a", kFrameLog).tail().state().frames().next_frame_index(), 1);
}

TEST_F(SteadyTrafficTest, BatchThatWaitedForLateFramesIsAcknowledgedAtOnce) {
  start_stream();
  send_frames(2 * kFps + 2);
  for (batch_sizes.clear(); batch_sizes.empty();) advance_time(10ms);
  ASSERT_THAT(batch_sizes, ElementsAre(2));
  EXPECT_EQ(describe_last_reply(), "ACK 22");
}

TEST_F(SteadyTrafficTest, HeartbeatThatOvertakesLargeRecordDoesNotCountItsSlack) {
  start_stream();
  std::vector<std::uint32_t> intervals_ms;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    const pb::LogMessage& body = send.message.log();
    if (source == "d" && body.has_heartbeat())
      intervals_ms.push_back(body.heartbeat().interval_ms());
    return false;
  };
  int frame_index = 0;
  // Returns the interval of the heartbeats that leave with the segment's last frame.
  const auto send_segment = [&](std::size_t last_frame_size) {
    for (int count = 1; count <= 2 * kFps; ++count) {
      advance_time(Duration(1s) / kFps);
      intervals_ms.clear();
      send_ingest(ingest::kFrame, ingest::encode_frame_index(frame_index++) +
                                      std::string(count == 2 * kFps ? last_frame_size : 1, '.'));
    }
    return intervals_ms;
  };
  EXPECT_THAT(send_segment(100), testing::Contains(testing::Gt(500)));
  EXPECT_THAT(send_segment(100'000), Each(50));
  drop_filter = {};
}

TEST_F(SteadyTrafficTest, ReplicaAnswersEverySecondHeartbeatWhileItsRepliesArrive) {
  config.set_low_latency(true);  // It has no slack, so its heartbeats have the shortest interval.
  start_stream();
  advance_time(1s);
  EXPECT_EQ(heartbeat_count, 20);
  EXPECT_EQ(reply_count, 10);
  drops_replies = true;
  advance_time(100ms);
  reply_count = 0;
  advance_time(1s);
  EXPECT_EQ(reply_count, 20);
}

}  // namespace
}  // namespace vmesh::test

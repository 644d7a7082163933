#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// Node y ingests, x is the primary, and z its standby.
class LogCongestionTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    for (const char* node_id : {"x", "z"}) config.mutable_renditions(0)->add_candidates(node_id);
    start_cluster();
    for (auto& [node_id, node] : nodes) {
      node.core->set_link_source([this, &id = node_id](const NodeId& peer) {
        return LinkEstimate{.round_trip = {},
                            .round_trip_variation = {},
                            .congestion_delay = congestion_delays_[id],
                            .peer_congestion_delay = congestion_delays_[peer],
                            .last_ack_time = nodes.at(id).receive_times[peer]};
      });
    }
    send_hello("y");
    send_frames(25);
    ASSERT_EQ(get_holder(), "x");
  }

  void congest_all_nodes(Duration delay) {
    for (const auto& [node_id, node] : nodes) congestion_delays_[node_id] = delay;
  }
  NodeId get_holder() { return get_log_status("a", kSourceLog).fence().holder(); }
  void send_large_frames(int frame_count) {
    for (int count = 0; count < frame_count; ++count) {
      send_ingest(ingest::kFrame,
                  ingest::encode_frame_index(next_frame_index_++) + std::string(50'000, 'f'));
      advance_time(Duration(1s) / kFps);
    }
  }

  std::map<NodeId, Duration> congestion_delays_;
  std::uint64_t next_frame_index_ = 25;
};

TEST_F(LogCongestionTest, SharedQueueLengthensALeaseButADeadHolderStillLosesIt) {
  congest_all_nodes(600ms);
  isolated_nodes = {"x"};
  send_frames(15);
  EXPECT_EQ(get_holder(), "x");
  isolated_nodes.clear();
  send_frames(15);
  EXPECT_EQ(get_log_status("a", kSourceLog).fence().promised_epoch(), 1);
  isolated_nodes = {"x"};
  send_frames(25);
  EXPECT_EQ(get_holder(), "z");
}

TEST_F(LogCongestionTest, QueueOfTheHolderAloneLengthensNoLease) {
  congestion_delays_["x"] = 600ms;
  isolated_nodes = {"x"};
  send_frames(13);
  EXPECT_EQ(get_holder(), "z");
}

TEST_F(LogCongestionTest, RecordsThatWaitInASharedQueueEndNeitherLeaseNorSession) {
  congest_all_nodes(600ms);
  drop_filter = [](const NodeId&, const SendMessage& send) {
    return send.message.log().has_append_request();
  };
  send_frames(80);
  drop_filter = nullptr;
  send_frames(40);
  advance_time(1s);
  EXPECT_EQ(describe_last_reply(), "ACK 145");
  EXPECT_EQ(get_holder(), "x");
}

TEST_F(LogCongestionTest, LateRepliesCauseFewerMessagesThanAHealthyNetwork) {
  int message_count = 0;
  bool drops_replies = false;
  drop_filter = [&](const NodeId&, const SendMessage& send) {
    ++message_count;
    return drops_replies && send.message.log().has_heartbeat_reply();
  };
  send_frames(20);
  const int healthy_count = std::exchange(message_count, 0);
  congest_all_nodes(600ms);
  drops_replies = true;
  send_frames(20);
  EXPECT_LT(message_count, healthy_count);
}

// The replica lacks committed records, and its peers' replies stay queued.
TEST_F(LogCongestionTest, LaggingReplicaIsSentEachLargeBacklogRarely) {
  isolated_nodes = {"c"};
  send_large_frames(10);
  isolated_nodes.clear();
  int copy_count = 0;
  std::size_t appended_bytes = 0;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    const pb::LogMessage& body = send.message.log();
    if (send.message.log_number() != kFrameLog) return false;
    if (body.has_append_request() && send.destination == "c") appended_bytes += body.ByteSizeLong();
    if (body.has_copy_reply() && body.ByteSizeLong() > 50'000) ++copy_count;
    return body.has_copy_reply() || (body.has_append_reply() && source == "b");
  };
  send_large_frames(19);
  EXPECT_GE(copy_count, 1);
  EXPECT_LE(copy_count, 3);
  EXPECT_LT(appended_bytes, 4 * 19 * 50'000);
  drop_filter = nullptr;
  send_large_frames(30);
  EXPECT_EQ(describe_last_reply(), "ACK 84");
  EXPECT_EQ(get_log_status("c", kFrameLog).tail().index(),
            get_log_status("a", kFrameLog).tail().index());
}

}  // namespace
}  // namespace vmesh::test

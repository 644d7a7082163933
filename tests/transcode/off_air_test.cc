#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

// The source rendition has candidates x, y and z.
class OffAirTest : public testing::Test, public ScriptedCluster {
 protected:
  OffAirTest() {
    for (const char* node_id : {"x", "y", "z"})
      config.mutable_renditions(0)->add_candidates(node_id);
    start_cluster();
  }

  // Broadcasts one segment, and ends the session.
  void broadcast_segment() {
    send_hello("d", create_hello(++session_id_, 1));
    send_frames(2 * kFps);
    send_ingest(ingest::kEnd);
  }

  // Lets the cluster settle, and returns the count of the channel's messages in the next minute.
  int count_later_messages() {
    advance_time(3s);
    int message_count = 0;
    drop_filter = [&](const NodeId&, const SendMessage& send) {
      message_count += static_cast<int>(send.message.channel_id() != 0 ||
                                        !send.message.log().heartbeat().leases().empty());
      return false;
    };
    advance_time(60s);
    drop_filter = nullptr;
    return message_count;
  }

  bool has_segment(const NodeId& node_id, Sequence sequence) {
    return nodes[node_id].segments[{{kChannelId, kSourceLog}, sequence}] != nullptr;
  }
  pb::EpochStart get_epoch_start() { return get_log_status("b", kSourceLog).tail().epoch_start(); }

 private:
  std::uint64_t session_id_ = 0;
};

TEST_F(OffAirTest, ChannelSendsNothingBeforeAndAfterBroadcast) {
  EXPECT_EQ(count_later_messages(), 0);
  broadcast_segment();
  EXPECT_EQ(count_later_messages(), 0);
  EXPECT_FALSE(get_log_status("a", kSourceLog).lease_live());
  EXPECT_TRUE(nodes["a"].core->create_report().replicas(0).backfilled());
}

TEST_F(OffAirTest, FirstSegmentOfEachBroadcastIsSavedOnTimeByFirstCandidate) {
  for (const Sequence sequence : {0, 1}) {
    advance_time(60s);
    broadcast_segment();
    EXPECT_TRUE(has_segment("a", sequence));
    EXPECT_EQ(get_epoch_start().holder(), "x");
    EXPECT_EQ(get_epoch_start().cause(), sequence == 0 ? "first_lease" : "off_air");
  }
}

TEST_F(OffAirTest, FirstSegmentIsSavedOnTimeWithoutFirstCandidate) {
  broadcast_segment();
  advance_time(60s);
  nodes["x"].core.reset();
  broadcast_segment();
  EXPECT_TRUE(has_segment("a", 1));
  EXPECT_EQ(get_epoch_start().holder(), "y");
}

TEST_F(OffAirTest, RestartedReplicasWakeLastPrimaryFirst) {
  isolated_nodes = {"x"};
  broadcast_segment();
  advance_time(3s);
  isolated_nodes.clear();
  for (const char* node_id : {"a", "b"}) restart_process(node_id);
  EXPECT_EQ(count_later_messages(), 0);
  broadcast_segment();
  EXPECT_EQ(get_epoch_start().holder(), "y");
  EXPECT_EQ(get_epoch_start().cause(), "off_air");
}

TEST_F(OffAirTest, FramesOfEndedSessionWaitForCandidate) {
  isolated_nodes = {"x", "y", "z"};
  broadcast_segment();
  advance_time(60s);
  isolated_nodes.clear();
  advance_time(1s);
  EXPECT_TRUE(has_segment("a", 0));
  EXPECT_EQ(count_later_messages(), 0);
}

TEST_F(OffAirTest, IdleReplicaCopiesBroadcastThatItMissed) {
  advance_time(3s);
  isolated_nodes = {"c"};
  broadcast_segment();
  advance_time(60s);
  isolated_nodes.clear();
  EXPECT_EQ(count_later_messages(), 0);
  EXPECT_TRUE(has_segment("c", 0));
}

TEST_F(OffAirTest, IdleReplicaReplacesCorruptSegment) {
  broadcast_segment();
  advance_time(3s);
  nodes["c"].segments[{{kChannelId, kSourceLog}, 0}] = nullptr;
  advance_time(60s);
  EXPECT_TRUE(has_segment("c", 0));
  EXPECT_EQ(count_later_messages(), 0);
}

}  // namespace
}  // namespace vmesh::test

#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

constexpr LogNumber kTranscodedLog = kSourceLog + 1;

// A replica keeps the frames of a transcoded rendition unless that rendition really lags.
class FrameTrimmingTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    pb::RenditionConfig& rendition = *config.add_renditions();
    rendition.set_name("low");
    rendition.add_candidates("d");
    start_cluster();
    send_hello("y");
  }

  pb::Checkpoint get_checkpoint() {
    return get_log_status("a", kTranscodedLog).tail().state().checkpoint();
  }
};

TEST_F(FrameTrimmingTest, TimeWithoutQuorumAfterRestartIsNoLag) {
  send_frames(400);
  nodes["d"].core.reset();
  send_frames(5);
  for (auto& [node_id, node] : nodes) node.core.reset();
  isolated_nodes = {"a", "b"};
  for (const char* node_id : {"a", "b", "x", "y"}) restart_process(node_id);
  advance_time(25s);
  isolated_nodes.clear();
  advance_time(3s);
  restart_process("d");
  advance_time(3s);
  EXPECT_EQ(get_checkpoint().generation(), 0);
  EXPECT_TRUE(nodes["a"].segments.contains({{kChannelId, kTranscodedLog}, 20}));
}

TEST_F(FrameTrimmingTest, TimeOffAirIsNoLag) {
  send_frames(20);
  send_ingest(ingest::kEnd);
  advance_time(30s);
  nodes["d"].core.reset();
  send_hello("y", create_hello(2, 1));
  send_frames(1);
  send_hello("y", create_hello(2, 2));
  for (int index = 1; index < 240; ++index) {
    send_ingest(ingest::kFrame, ingest::encode_frame_index(index) + "payload");
  }
  advance_time(1s);
  ASSERT_EQ(describe_last_reply(), "ACK 240");
  restart_process("d");
  advance_time(3s);
  EXPECT_EQ(get_checkpoint().generation(), 0);
  EXPECT_EQ(get_checkpoint().next_sequence(), 13);
}

}  // namespace
}  // namespace vmesh::test

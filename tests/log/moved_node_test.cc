#include <gtest/gtest.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

class MovedNodeTest : public testing::Test, public ScriptedCluster {
 protected:
  void push_node_to_b(const NodeId& id, const std::string& cabinet, std::uint64_t cabinet_version) {
    pb::Message message;
    pb::NodeInfo& node = *message.mutable_control()->mutable_push()->add_nodes();
    node.set_id(id);
    node.set_cabinet(cabinet);
    node.set_cabinet_version(cabinet_version);
    node.set_version(cabinet_version + 1);
    deliver_input("b", PeerMessage{"controller", message});
  }
};

TEST_F(MovedNodeTest, TwoReplicasOfOneCabinetCommitNothing) {
  nodes["a"].settings.self.set_cabinet("first");
  nodes["b"].settings.self.set_cabinet("first");
  nodes["c"].settings.self.set_cabinet("last");
  start_cluster();
  push_node_to_b("a", "first", 0);
  push_node_to_b("b", "second", 0);  // No controller has registered the move yet.
  send_hello("d");
  send_frames(3);
  ASSERT_EQ(describe_last_reply(), "ACK 3");

  nodes["c"].core.reset();
  send_frames(2);
  push_node_to_b("b", "first", 1);
  send_frames(2);
  EXPECT_EQ(describe_last_reply(), "ACK 3");
  EXPECT_NE(get_status("b").cabinet_error(), "");

  nodes["a"].settings.self.set_cabinet("third");
  restart_process("a");
  advance_time(1s);
  EXPECT_EQ(describe_last_reply(), "ACK 7");
}

TEST_F(MovedNodeTest, MovedReplicaCommitsWithTheReplicaOfAnotherCabinet) {
  nodes["a"].settings.self.set_cabinet("first");
  nodes["b"].settings.self.set_cabinet("first");
  nodes["c"].settings.self.set_cabinet("last");
  start_cluster();
  push_node_to_b("a", "first", 0);
  push_node_to_b("b", "first", 1);
  nodes["a"].core.reset();
  send_hello("d");
  send_frames(3);
  EXPECT_EQ(describe_last_reply(), "ACK 3");
}

}  // namespace
}  // namespace vmesh::test

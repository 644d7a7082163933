#include <gmock/gmock.h>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;

// A new ladder has retired a generation, and then its replicas lose power. The configuration that
// they get at the restart stands for a saved directory from before the change.
class RetiredGenerationTest : public testing::TestWithParam<Duration>, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("a");
    start_cluster();
    send_hello("d");
    send_frames(3);
    const pb::ChannelConfig previous_config = config;
    retire_generation();
    advance_time(GetParam());
    config = previous_config;
    for (const char* replica : {"a", "b", "c"}) nodes[replica].core.reset();
    for (const char* replica : {"a", "b", "c"}) start_node(replica);
    isolated_nodes = {"d", "x", "y", "z"};
    advance_time(3s);
  }

 private:
  void retire_generation() {
    pb::ArchivedGeneration& archive = *config.add_archives();
    archive.set_id(kChannelId);
    archive.set_end_count(1);
    *archive.mutable_voters() = config.membership();
    config.set_id(kChannelId + 1);
    config.set_generation(1);
    config.set_initialized(false);
    config.mutable_membership()->clear_replicas();
    for (const char* node_id : {"x", "y", "z"}) config.mutable_membership()->add_replicas(node_id);
    config.set_version(config.version() + 1);
    // Only the replicas get it, so no other node can repeat it to them.
    drop_filter = [](const NodeId& /*source*/, const SendMessage& send) {
      return send.message.has_config();
    };
    pb::Message push;
    *push.mutable_control()->mutable_push()->add_channels() = config;
    for (const char* replica : {"a", "b", "c"})
      deliver_input(replica, PeerMessage{"controller", push});
  }
};

TEST_P(RetiredGenerationTest, ReplicaWithOutdatedDirectoryAdmitsNoPublisher) {
  send_hello("a", create_hello(2, 1));
  advance_time(3s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unavailable"));
  EXPECT_TRUE(get_log_status("b", kFrameLog).tail().state().frames().broadcast().ended());
}

// The power fails before the end of the broadcast is committed, or afterwards.
INSTANTIATE_TEST_SUITE_P(PowerLossDelays, RetiredGenerationTest, testing::Values(0s, 5s));

}  // namespace
}  // namespace vmesh::test

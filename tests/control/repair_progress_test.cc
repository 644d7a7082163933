// Repair must finish under faults that leave the failed parts partly alive.

#include <gtest/gtest.h>

#include "control/test_cluster.h"
#include "core/channel.h"
#include "dashboard/model.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;

pb::Membership get_membership(const TestCluster& cluster) {
  return cluster.get_stored_config("final").membership();
}

TestCluster::Reply send_request(TestCluster& cluster, ControlRequest request) {
  return cluster.wait_for_reply(cluster.start_request("c1-controller", std::move(request)));
}

TEST(RepairProgressTest, ReplacesReplicaThatMovedIntoCabinetOfAnother) {
  TestCluster cluster(5, 1, 2);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::Membership original = get_membership(cluster);
  const NodeId& moved_id = original.replicas(1);
  cluster.get_node(moved_id).settings.self.set_cabinet(get_cabinet(original.replicas(0)));
  cluster.start_node(moved_id);
  cluster.run_for(15s);
  for (const NodeId& node_id : original.replicas()) {
    EXPECT_EQ(is_member(get_membership(cluster), node_id), node_id != moved_id) << node_id;
  }
}

TEST(RepairProgressTest, ControllerThatIsHeardAtTimesDoesNotDisableOthers) {
  for (const double loss : {0.5, 0.7, 0.9, 0.98}) {
    TestCluster cluster(16, 1, 16);
    cluster.set_summary_loss("c3-controller", loss);
    int enabled_count = 0;
    for (int sample = 0; sample < 60; ++sample) {
      cluster.run_for(1s);
      enabled_count += cluster.get_controller("c1-controller").can_declare_failures() ? 1 : 0;
    }
    EXPECT_GE(enabled_count, 36) << "loss=" << loss;
  }
}

TEST(RepairProgressTest, TriesAnotherNodeAfterJointPhaseTimesOut) {
  TestCluster cluster(4, 2, 2);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.get_node(id).activates =
        is_member(config.membership(), id) || node.settings.self.slot() != config.slot();
  }
  const NodeId& lost_id = config.membership().replicas(0);
  cluster.set_isolated(lost_id, true);
  EXPECT_TRUE(
      cluster.wait_until([&] { return !is_member(get_membership(cluster), lost_id); }, 80s));
}

TEST(RepairProgressTest, RemovesEveryCandidateOfOffAirRendition) {
  TestCluster cluster(3, 2, 2);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).holds_leases = false;
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::RenditionConfig source = cluster.get_stored_config("final").renditions(0);
  const std::vector<NodeId> node_ids(source.candidates().begin(), source.candidates().end());
  const nlohmann::json body{{"nodes", node_ids}, {"lifecycle", "removing"}};
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kSetLifecycle, .body = body.dump()}).status, 200);
  cluster.run_for(30s);
  for (const NodeId& node_id : node_ids) {
    EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVED);
  }
}

TEST(RepairProgressTest, RemovesNodeWhoseOwnReplicaIsIncomplete) {
  TestCluster cluster(4, 1, 2);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).holds_leases = false;
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const NodeId node_id = get_membership(cluster).replicas(0);
  cluster.get_node(node_id).backfills = false;
  cluster.run_for(2s);
  const nlohmann::json body{{"nodes", {node_id}}, {"lifecycle", "removing"}};
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kSetLifecycle, .body = body.dump()}).status, 200);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVED);
}

TEST(RepairProgressTest, ArchiveOfRecoveryHasArchiveRetention) {
  TestCluster cluster(3, 1, 1);
  cluster.get_controller_settings().archive_retention = 2h;
  cluster.restart_controllers();
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const ChannelId channel_id = cluster.get_stored_config("final").id();
  for (const char* id : {"c2-n1", "c3-n1"}) cluster.get_node(id).lost_channels = {channel_id};
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kRecoverChannel, .channel = "final"}).status, 200);
  const Directory& directory = cluster.get_node("c1-n1").context->get_directory();
  EXPECT_EQ(get_retention(*directory.find_channel(channel_id)), 2h);
  EXPECT_EQ(get_retention(*directory.find_channel("final")), kDefaultRetention);
}

TEST(ChannelStateTest, OneSampleOfPrimariesShowsStall) {
  TestCluster cluster(3, 1, 1);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).is_on_air = true;
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const auto get_state = [&]() -> std::string {
    dashboard::Model model;
    model.set_channels(send_request(cluster, {.kind = Kind::kListChannels}).body);
    model.add_primaries(send_request(cluster, {.kind = Kind::kListPrimaries}).body, {}, 0);
    return model.create_snapshot({})["channels"][0]["state"];
  };
  cluster.run_for(4s);
  EXPECT_EQ(get_state(), "live");
  cluster.run_for(4s);
  EXPECT_EQ(get_state(), "stalled");
}

}  // namespace
}  // namespace vmesh::control

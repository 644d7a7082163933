#include <gtest/gtest.h>

#include "control/test_cluster.h"

namespace vmesh::control {
namespace {

// Replicas 0 and 1 are lost, and the channel is recovered.
class ArchiveTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.create_channel("final").status, 200);
    const pb::Membership membership = cluster.get_stored_config("final").membership();
    lost = membership.replicas(0);
    survivor = membership.replicas(2);
    for (const int index : {0, 1}) cluster.set_isolated(membership.replicas(index), true);
    cluster.run_for(10s);
    ASSERT_EQ(send_request({.kind = ControlRequest::Kind::kRecoverChannel, .channel = "final"}),
              200);
  }

  int send_request(const ControlRequest& request) {
    return cluster.wait_for_reply(cluster.start_request("c1-controller", request)).status;
  }

  void start_removal(const std::vector<NodeId>& node_ids) {
    const nlohmann::json body{{"nodes", node_ids}, {"lifecycle", "removing"}};
    ASSERT_EQ(send_request({.kind = ControlRequest::Kind::kSetLifecycle, .body = body.dump()}),
              200);
  }

  TestCluster cluster{7, 1, 3};
  NodeId lost;
  NodeId survivor;
};

TEST_F(ArchiveTest, SurvivorOfARecoveryIsRemovedOnlyAfterItsSegmentsHaveExpired) {
  start_removal({lost, survivor});
  cluster.set_isolated(survivor, true);
  cluster.run_for(600s);
  EXPECT_EQ(cluster.get_stored_node(lost).info().lifecycle(), pb::LIFECYCLE_REMOVED);
  EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVING);
  cluster.run_for(90s);
  EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVED);
}

TEST_F(ArchiveTest, SurvivorIsRemovedOnceEveryReplicaHasCopiedIt) {
  cluster.get_node(survivor).holds_leases = false;  // As a drain has it release them.
  start_removal({survivor});
  cluster.run_for(30s);
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  for (const NodeId& replica_id : membership.replicas()) {
    EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVING);
    cluster.get_node(replica_id).copied_archive_holders = {survivor};
    cluster.run_for(10s);
  }
  EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVED);

  // No replica reports a copy of this successor.
  start_removal({membership.replicas(0)});
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_stored_node(membership.replicas(0)).info().lifecycle(),
            pb::LIFECYCLE_REMOVING);
}

}  // namespace
}  // namespace vmesh::control

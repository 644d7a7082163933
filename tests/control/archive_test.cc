#include <gtest/gtest.h>

#include "control/test_cluster.h"

namespace vmesh::control {
namespace {

TEST(ArchiveTest, SurvivorOfARecoveryIsRemovedOnlyAfterItsSegmentsHaveExpired) {
  TestCluster cluster(7, 1, 3);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  const NodeId& lost = membership.replicas(0);
  const NodeId& survivor = membership.replicas(2);
  for (const int index : {0, 1}) cluster.set_isolated(membership.replicas(index), true);
  cluster.run_for(10s);
  const auto send_request = [&](const ControlRequest& request) {
    return cluster.wait_for_reply(cluster.start_request("c1-controller", request)).status;
  };
  ASSERT_EQ(send_request({.kind = ControlRequest::Kind::kRecoverChannel, .channel = "final"}), 200);
  const nlohmann::json body{{"nodes", std::vector{lost, survivor}}, {"lifecycle", "removing"}};
  ASSERT_EQ(send_request({.kind = ControlRequest::Kind::kSetLifecycle, .body = body.dump()}), 200);
  cluster.set_isolated(survivor, true);
  cluster.run_for(600s);
  EXPECT_EQ(cluster.get_stored_node(lost).info().lifecycle(), pb::LIFECYCLE_REMOVED);
  EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVING);
  cluster.run_for(90s);
  EXPECT_EQ(cluster.get_stored_node(survivor).info().lifecycle(), pb::LIFECYCLE_REMOVED);
}

}  // namespace
}  // namespace vmesh::control

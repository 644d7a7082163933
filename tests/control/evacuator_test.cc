#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "control/cluster_state.h"
#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

class EvacuatorTest : public testing::Test {
 protected:
  explicit EvacuatorTest(int cabinet_count = 10, int controller_count = 2)
      : cluster(cabinet_count, 1, controller_count) {
    for (int index = 0; index < 10; ++index) {
      names.push_back(fmt::format("channel{}", index));
      EXPECT_EQ(cluster.create_channel(names.back()).status, 200);
    }
    cluster.run_for(3s);
  }

  void set_queue_delay(const NodeId& node_id, Duration delay) {
    cluster.get_node(node_id).context->set_link_source(
        [=](const NodeId&) { return LinkEstimate{.congestion_delay = delay}; });
  }
  [[nodiscard]] pb::Membership get_membership(const std::string& name = "channel0") const {
    return cluster.get_stored_config(name).membership();
  }
  [[nodiscard]] int count_replicas(const NodeId& node_id) const {
    return static_cast<int>(std::ranges::count_if(
        names, [&](const std::string& name) { return is_member(get_membership(name), node_id); }));
  }
  [[nodiscard]] int count_standbys(const NodeId& node_id) const {
    int count = 0;
    for (const std::string& name : names) {
      const pb::ChannelConfig config = cluster.get_stored_config(name);
      for (const pb::RenditionConfig& rendition : config.renditions()) {
        if (rendition.candidates(1) == node_id || rendition.candidates(2) == node_id) ++count;
      }
    }
    return count;
  }
  int count_moves() { return cluster.get_event_count("replica_replacement_started"); }

  TestCluster cluster;
  std::vector<std::string> names;
};

TEST_F(EvacuatorTest, MovesEachReplicaAndStandbyOnceAndNoneBack) {
  const int replica_count = count_replicas("c3-n1");
  ASSERT_GT(replica_count, 0);
  ASSERT_GT(count_standbys("c3-n1"), 0);
  set_queue_delay("c3-n1", 1s);
  cluster.run_for(60s);
  EXPECT_EQ(count_replicas("c3-n1"), 0);
  EXPECT_EQ(count_standbys("c3-n1"), 0);
  const auto revision = cluster.get_store().get_revision();
  cluster.run_for(20s);
  set_queue_delay("c3-n1", 0s);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
  EXPECT_EQ(count_moves(), replica_count);
  for (const std::string& name : names) {
    EXPECT_EQ(count_cabinets(get_membership(name).replicas()), 3);
  }

  set_queue_delay("c4-n1", 1s);
  cluster.run_for(60s);
  EXPECT_EQ(count_replicas("c4-n1"), 0);
  EXPECT_EQ(count_replicas("c3-n1"), 0);

  // A fifth of the nodes has been evacuated within rebalance_delay.
  set_queue_delay("c4-n1", 0s);
  set_queue_delay("c5-n1", 1s);
  const int move_count = count_moves();
  cluster.run_for(60s);
  EXPECT_EQ(count_moves(), move_count);
}

TEST_F(EvacuatorTest, ReplacesTheStandbysOfARenditionWithoutAPrimary) {
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    cluster.get_node(node_id).holds_leases = false;
    cluster.get_node(node_id).is_on_air = true;
  }
  ASSERT_GT(count_standbys("c3-n1"), 0);
  set_queue_delay("c3-n1", 1s);
  cluster.run_for(60s);
  EXPECT_EQ(count_standbys("c3-n1"), 0);
}

TEST_F(EvacuatorTest, IgnoresSmallShortAndWidespreadDelays) {
  const auto revision = cluster.get_store().get_revision();
  set_queue_delay("c3-n1", 140ms);
  set_queue_delay("c4-n1", 3s);
  cluster.run_for(15s);
  set_queue_delay("c4-n1", 0s);
  cluster.run_for(45s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
  for (const char* node_id : {"c3-n1", "c4-n1", "c5-n1"}) set_queue_delay(node_id, 1s);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
  for (const auto& [node_id, node] : cluster.get_nodes()) set_queue_delay(node_id, 400ms);
  set_queue_delay("c3-n1", 1200ms);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
}

TEST_F(EvacuatorTest, LeavesOffAirChannels) {
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    cluster.get_node(node_id).on_air_names = {"channel0"};
  }
  cluster.run_for(40s);
  const NodeId slow_id = get_membership().replicas(0);
  ASSERT_GT(count_replicas(slow_id), 1);
  set_queue_delay(slow_id, 1s);
  cluster.run_for(60s);
  EXPECT_FALSE(is_member(get_membership(), slow_id));
  EXPECT_EQ(count_moves(), 1);
}

class SingleControllerEvacuatorTest : public EvacuatorTest {
 protected:
  SingleControllerEvacuatorTest() : EvacuatorTest(10, 1) {}
};

TEST_F(SingleControllerEvacuatorTest, StartsWithTwoSlowReplicasAndLimitsCopiesButNotRepairs) {
  const pb::Membership previous = get_membership();
  const std::set<NodeId> slow_ids{previous.replicas(0), previous.replicas(1)};
  std::vector<std::string> urgent_names;
  for (const std::string& name : names) {
    if (is_member(get_membership(name), previous.replicas(0)) &&
        is_member(get_membership(name), previous.replicas(1))) {
      urgent_names.push_back(name);
    }
  }
  for (const NodeId& node_id : slow_ids) set_queue_delay(node_id, 1s);
  ASSERT_TRUE(cluster.wait_until([&] { return count_moves() > 0; }, 40s));
  EXPECT_TRUE(std::ranges::any_of(
      urgent_names, [&](const std::string& name) { return get_membership(name).number() > 1; }));

  // From here on, no copy finishes.
  for (const auto& [node_id, node] : cluster.get_nodes())
    cluster.get_node(node_id).backfills = false;
  cluster.run_for(30s);
  EXPECT_LE(count_moves(), 2);
  cluster.set_isolated(previous.replicas(2), true);
  cluster.run_for(40s);
  EXPECT_EQ(count_replicas(previous.replicas(2)), 0);
}

class ThreeCabinetEvacuatorTest : public EvacuatorTest {
 protected:
  ThreeCabinetEvacuatorTest() : EvacuatorTest(3, 2) {}
};

TEST_F(ThreeCabinetEvacuatorTest, MovesNothingWithoutATargetInAnotherCabinet) {
  const auto revision = cluster.get_store().get_revision();
  set_queue_delay("c3-n1", 1s);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
}

}  // namespace
}  // namespace vmesh::control

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/repair.h"
#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using testing::ElementsAre;

class RepairServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.create_channel("final").status, 200);
    old_member = get_membership().replicas(0);
  }
  [[nodiscard]] pb::Membership get_membership() const {
    return cluster.get_stored_config("final").membership();
  }
  [[nodiscard]] bool wait_for_membership(std::uint64_t number, Duration timeout) {
    return cluster.wait_until([&] { return get_membership().number() == number; }, timeout);
  }
  // Loses old_member. Returns the new member, which does not activate.
  NodeId enter_joint_phase() {
    for (const auto& [id, node] : cluster.get_nodes()) {
      cluster.get_node(id).activates = is_member(get_membership(), id);
    }
    cluster.set_isolated(old_member, true);
    EXPECT_TRUE(wait_for_membership(2, 30s));
    return get_membership().next_replicas(0);
  }

  TestCluster cluster{6, 2, 6};
  NodeId old_member;
};

TEST_F(RepairServiceTest, WritesNothingInSteadyState) {
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_event_count("budget_reserved") == 1; }, 5s));
  const Revision revision = cluster.get_store().get_revision();
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
}

TEST_F(RepairServiceTest, ReplacesReplicaThroughJointPhaseWhenControllerDiesAtEachStep) {
  const NodeId new_member = enter_joint_phase();
  cluster.get_node(new_member).backfills = false;
  EXPECT_EQ(get_membership().replicas(0), old_member);
  EXPECT_EQ(count_cabinets(get_membership().next_replicas()), 3);
  cluster.set_paused(cluster.get_event_source("replica_replacement_started"), true);
  cluster.run_for(10s);
  EXPECT_EQ(get_membership().number(), 2);

  cluster.get_node(new_member).activates = true;
  ASSERT_TRUE(wait_for_membership(3, 5s));
  EXPECT_EQ(get_membership().replicas(0), new_member);
  EXPECT_TRUE(get_membership().next_replicas().empty());
  cluster.set_paused(cluster.get_event_source("replica_replaced"), true);
  cluster.run_for(10s);
  EXPECT_THAT(get_membership().retiring_replicas(), ElementsAre(old_member));

  cluster.get_node(new_member).backfills = true;
  EXPECT_TRUE(cluster.wait_until([&] { return get_membership().retiring_replicas().empty(); }, 5s));
  EXPECT_EQ(get_membership().number(), 3);
}

TEST_F(RepairServiceTest, ReturnsToOldSetWhenNewMemberDies) {
  const NodeId new_member = enter_joint_phase();
  cluster.set_isolated(new_member, true);
  ASSERT_TRUE(wait_for_membership(3, 10s));
  EXPECT_EQ(get_membership().replicas(0), old_member);
  EXPECT_TRUE(get_membership().next_replicas().empty());
  ASSERT_TRUE(wait_for_membership(4, 5s));
  EXPECT_FALSE(is_member(get_membership(), new_member));
}

TEST_F(RepairServiceTest, NamesTheNextProcessWhenNewMemberRestarts) {
  const NodeId new_member = enter_joint_phase();
  const auto get_token = [&](const NodeId& node_id) {
    return cluster.get_node(node_id).context->get_process_token();
  };
  EXPECT_EQ(get_membership().joining_process_token(), get_token(new_member));
  cluster.start_node(new_member);
  ASSERT_TRUE(wait_for_membership(3, 2s));
  EXPECT_EQ(get_membership().joining_process_token(), 0);
  ASSERT_TRUE(wait_for_membership(4, 2s));
  EXPECT_EQ(get_membership().joining_process_token(), get_token(get_membership().next_replicas(0)));
}

TEST_F(RepairServiceTest, ReturnsToOldSetWhenRemainingMemberDies) {
  enter_joint_phase();
  cluster.set_isolated(get_membership().replicas(1), true);
  ASSERT_TRUE(wait_for_membership(3, 10s));
  cluster.run_for(60s);
  EXPECT_EQ(get_membership().number(), 3);
}

TEST_F(RepairServiceTest, KeepsReplicaWhileAnotherIsInactive) {
  cluster.get_node(get_membership().replicas(1)).activates = false;
  cluster.set_isolated(old_member, true);
  EXPECT_FALSE(wait_for_membership(2, 60s));
}

TEST_F(RepairServiceTest, KeepsReplicaThatReturnsWithinTimeout) {
  cluster.set_isolated(old_member, true);
  cluster.run_for(15s);
  cluster.set_isolated(old_member, false);
  EXPECT_FALSE(wait_for_membership(2, 60s));
}

TEST_F(RepairServiceTest, RestartsOfEveryControllerDoNotRestartTheMergeTimeout) {
  cluster.get_node(get_membership().replicas(1)).activates = false;
  cluster.set_isolated(old_member, true);
  cluster.run_for(40s);
  cluster.restart_controllers();
  cluster.run_for(20s);
  EXPECT_FALSE(get_membership().sealed());
  cluster.restart_controllers();
  EXPECT_TRUE(cluster.wait_until([&] { return get_membership().sealed(); }, 20s));
}

TEST_F(RepairServiceTest, StopsWritingAboutALostNodeAndCountsEachOutageSeparately) {
  cluster.get_node(get_membership().replicas(1)).activates = false;
  cluster.set_isolated(old_member, true);
  cluster.run_for(55s);
  cluster.set_isolated(old_member, false);
  cluster.run_for(10s);
  cluster.set_isolated(old_member, true);
  EXPECT_FALSE(wait_for_membership(2, 60s));
  cluster.run_for(20s);
  const Revision revision = cluster.get_store().get_revision();
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
}

TEST_F(RepairServiceTest, ReplacesReplicaWhoseDiskStaysUnavailable) {
  cluster.get_node(old_member).disk_unavailable = true;
  ASSERT_TRUE(wait_for_membership(3, 30s));
  EXPECT_FALSE(is_member(get_membership(), old_member));
}

TEST_F(RepairServiceTest, ReplacesLostReplicaOnlyOnceANodeHasDiskSpace) {
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).replica_bytes = 100;
  cluster.set_isolated(old_member, true);
  EXPECT_FALSE(wait_for_membership(2, 60s));
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).disk_offer_bytes = 100;
  EXPECT_TRUE(wait_for_membership(3, 5s));
}

TEST_F(RepairServiceTest, MovesReplicaThatLacksSpaceOnlyToANodeWithSpace) {
  cluster.get_node(old_member).lacks_space = true;
  cluster.get_node(old_member).replica_bytes = 100;
  EXPECT_FALSE(wait_for_membership(2, 30s));
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).disk_offer_bytes = 100;
  ASSERT_TRUE(wait_for_membership(3, 5s));
  EXPECT_FALSE(is_member(get_membership(), old_member));
}

TEST(RepairSpaceTest, KeepsAReservationUntilTheNodeReportsAgainAfterItsBackfill) {
  TestCluster cluster(4, 1, 1);
  TestCluster::Node& spare = cluster.get_node("c4-n1");
  spare.disk_unavailable = true;
  cluster.run_for(2s);
  for (const char* name : {"first", "second"}) ASSERT_EQ(cluster.create_channel(name).status, 200);
  spare.disk_unavailable = false;
  spare.disk_offer_bytes = 150;
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).replica_bytes = 100;
  cluster.set_isolated("c3-n1", true);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_event_count("replica_backfilled") == 1; }, 60s));
  spare.disk_offer_bytes = 50;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_event_count("replica_replacement_started"), 1);
  spare.disk_offer_bytes = 100;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_event_count("replica_backfilled"), 2);
}

TEST(RetentionTest, DefaultIsTheMedianOfTheNodesOnceMostAreKnown) {
  const auto get_default = [](const std::vector<std::uint64_t>& settings_ms) {
    LoadModel model;
    for (const std::uint64_t value : settings_ms) {
      pb::NodeInfo info = create_node_info(static_cast<int>(model.get_nodes().size()) + 1, 1);
      info.set_default_retention_ms(value);
      model.set_node(info, NodeHealth::kHealthy, false);
    }
    pb::ChannelConfig config;
    std::ignore = assign_retention(config, model);
    return config.retention_ms();
  };
  EXPECT_EQ(get_default({1, 60, 60}), 60);
  EXPECT_EQ(get_default({60, 9000, 60}), 60);
  EXPECT_EQ(get_default({1, 0, 0}), 0);
}

TEST_F(RepairServiceTest, KeepsEveryFormerMemberUntilBackfillEnds) {
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).backfills = false;
  for (std::uint64_t count = 1; count <= 5; ++count) {
    cluster.set_isolated(get_membership().replicas(0), true);
    ASSERT_TRUE(wait_for_membership(1 + 2 * count, 40s));
  }
  EXPECT_THAT(get_membership().retiring_replicas(), testing::SizeIs(5));
  EXPECT_EQ(get_membership().retiring_replicas(0), old_member);
}

TEST_F(RepairServiceTest, PromotesStandbyAndNeverFailsBack) {
  const pb::RenditionConfig before = cluster.get_stored_config("final").renditions(1);
  const std::string lost_cabinet = get_cabinet(before.candidates(0));
  cluster.set_cabinet_isolated(lost_cabinet, true);
  cluster.run_for(10s);
  const pb::RenditionConfig after = cluster.get_stored_config("final").renditions(1);
  EXPECT_EQ(after.candidates(0), before.candidates(1));
  EXPECT_EQ(count_cabinets(after.candidates()), 3);
  for (const NodeId& node_id : after.candidates()) EXPECT_NE(get_cabinet(node_id), lost_cabinet);
  EXPECT_EQ(cluster.get_event_count("node_down"), 2);

  cluster.set_cabinet_isolated(lost_cabinet, false);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_stored_config("final").renditions(1).candidates(0), before.candidates(1));
  EXPECT_EQ(cluster.get_event_count("node_stable"), 2);
}

TEST_F(RepairServiceTest, RestoresEveryRoleAfterSuccessiveCabinetLosses) {
  std::set<std::string> lost_cabinets;
  for (int loss = 0; loss < 3; ++loss) {
    const std::string cabinet = get_cabinet(get_membership().replicas(0));
    lost_cabinets.insert(cabinet);
    cluster.set_cabinet_isolated(cabinet, true);
    cluster.run_for(40s);
    const pb::ChannelConfig config = cluster.get_stored_config("final");
    std::vector<NodeId> role_nodes = get_members(config.membership());
    ASSERT_EQ(count_cabinets(role_nodes), 3);
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      EXPECT_EQ(count_cabinets(rendition.candidates()), 3);
      role_nodes.insert(role_nodes.end(), rendition.candidates().begin(),
                        rendition.candidates().end());
    }
    for (const NodeId& id : role_nodes) EXPECT_FALSE(lost_cabinets.contains(get_cabinet(id))) << id;
  }
}

TEST_F(RepairServiceTest, SuppressesFlappingNodeUntilItIsStable) {
  const auto is_suppressed = [&] { return cluster.get_stored_node("c6-n1").info().suppressed(); };
  for (int flap = 0; flap < 5; ++flap) {
    cluster.set_isolated("c6-n1", true);
    cluster.run_for(6s);
    cluster.set_isolated("c6-n1", false);
    cluster.run_for(6s);
  }
  EXPECT_EQ(cluster.get_event_count("node_stable"), 0);
  cluster.run_for(20s);
  EXPECT_TRUE(is_suppressed());
  EXPECT_TRUE(cluster.wait_until([&] { return !is_suppressed(); }, 60s));
}

TEST_F(RepairServiceTest, DeclaresNoNodeDownAfterControllerFaults) {
  for (const char* id : {"c1-controller", "c2-controller", "c3-controller", "c4-controller"}) {
    cluster.set_isolated(id, true);  // It still reaches the store.
    cluster.run_for(30s);
    cluster.set_isolated(id, false);
    cluster.run_for(10s);
    cluster.set_paused(id, true);
    cluster.run_for(30s);
    cluster.set_paused(id, false);
    cluster.run_for(10s);
    cluster.start_controller(id);
    cluster.run_for(10s);
  }
  cluster.set_store_available(false);
  cluster.run_for(30s);
  cluster.set_store_available(true);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_event_count("node_down"), 0);
}

TEST(FailureDetectionTest, DeclaresNoNodeDownAfterShortPausesOfControllers) {
  for (const int controller_count : {1, 2, 6}) {
    TestCluster cluster(6, 2, controller_count);
    const auto set_paused = [&](bool paused) {
      for (int index = 0; index < (controller_count + 1) / 2; ++index) {
        cluster.set_paused("c" + std::to_string(index + 1) + "-controller", paused);
      }
    };
    for (Duration pause = 1s; pause < 5s; pause += 50ms) {
      set_paused(true);
      cluster.run_for(pause);
      set_paused(false);
      cluster.run_for(15s);
    }
    EXPECT_EQ(cluster.get_event_count("node_down"), 0) << "controller_count=" << controller_count;
  }
}

TEST(FailureDetectionTest, DeclaresOnlyFailedNodeDownInPartialPartition) {
  for (int index = 0; index < 18; ++index) {
    TestCluster cluster(6, 2, 6);
    const auto get_name = [&](int offset) {
      return "c" + std::to_string((index + offset) % 6 + 1);
    };
    const int direction = index / 6;
    for (const int offset : {1, 2}) {
      if (direction != 0) cluster.cut_link(get_name(0), get_name(offset));
      if (direction != 1) cluster.cut_link(get_name(offset), get_name(0));
    }
    cluster.run_for(20s);
    EXPECT_EQ(cluster.get_event_count("node_down"), 0) << "index=" << index;
    cluster.set_isolated("c1-n1", true);
    cluster.run_for(6s);
    EXPECT_EQ(cluster.get_event_count("node_down"), 1) << "index=" << index;
  }
}

TEST(FailureDetectionTest, DeclaresNoNodeDownThatOnlyAnotherControllerHears) {
  for (const std::string owner_cabinet : {"c1", "c2"}) {
    for (const char* cabinet : {"c3", "c4", "c5", "c6"}) {
      TestCluster cluster(6, 2, 2);
      cluster.drop_summaries(owner_cabinet == "c1" ? "c2-controller" : "c1-controller");
      cluster.cut_link(cabinet, owner_cabinet);
      cluster.run_for(30s);
      EXPECT_EQ(cluster.get_event_count("node_down"), 0) << cabinet << " to " << owner_cabinet;
    }
  }
}

TEST(FailureDetectionTest, DeclaresNoNodeDownWhoseControllerCannotPassItsReportsOn) {
  for (const char* controller_id : {"c1-controller", "c2-controller"}) {
    TestCluster cluster(6, 2, 2);
    cluster.drop_summaries(controller_id);
    cluster.fail_store_writes(controller_id);
    cluster.run_for(30s);
    EXPECT_EQ(cluster.get_event_count("node_down"), 0) << controller_id;
  }
}

TEST(ControllerLossTest, RepairsUntilThreeOfSixteenCabinetsRemain) {
  constexpr int kCabinetCount = 16;
  TestCluster cluster(kCabinetCount, 1, kCabinetCount);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  for (int lost_count = 1; lost_count <= kCabinetCount - 3; ++lost_count) {
    cluster.set_cabinet_isolated("c" + std::to_string(lost_count), true);
    cluster.set_paused("c" + std::to_string(lost_count) + "-controller", true);
    cluster.run_for(40s);
    EXPECT_EQ(cluster.get_event_count("node_down"), lost_count);
    for (const NodeId& node_id : get_members(cluster.get_stored_config("final").membership())) {
      EXPECT_GT(std::stoi(node_id.substr(1)), lost_count);
    }
  }
  EXPECT_EQ(cluster.wait_for_reply(cluster.start_creation("new", "c16-controller")).status, 200);
}

TEST(RepairSpreadTest, GivesEachRepairItsOwnTargetWhenNodesSuffice) {
  constexpr int kChannelCount = 24;
  TestCluster cluster(10, 3, 4);
  for (int index = 0; index < kChannelCount; ++index) {
    ASSERT_EQ(cluster.create_channel(std::to_string(index)).status, 200);
  }
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).backfills = false;
  cluster.set_cabinet_isolated("c7", true);
  cluster.run_for(35s);
  std::set<NodeId> targets;
  for (const auto& [key, entry] : cluster.get_store().get_entries()) {
    pb::ChannelRecord record;
    if (!key.starts_with("channels/") || !record.ParseFromString(entry.value)) continue;
    for (const NodeId& id : record.backfilling_replicas()) EXPECT_TRUE(targets.insert(id).second);
  }
  EXPECT_GE(targets.size(), 5);
}

}  // namespace
}  // namespace vmesh::control

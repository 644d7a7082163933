#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using Json = nlohmann::json;

class LifecycleTest : public testing::Test {
 protected:
  TestCluster::Reply set_lifecycle(const std::vector<NodeId>& node_ids, const char* lifecycle) {
    return cluster.wait_for_reply(cluster.start_request(
        "c1-controller", {.kind = ControlRequest::Kind::kSetLifecycle,
                          .body = Json{{"nodes", node_ids}, {"lifecycle", lifecycle}}.dump()}));
  }
  void create_channels(int count) {
    for (; channel_count < count; ++channel_count) {
      ASSERT_EQ(cluster.create_channel(std::to_string(channel_count)).status, 200);
    }
  }
  // Returns the replicas of `node_id`, and its transcoding primaries.
  std::pair<int, int> count_roles(const NodeId& node_id) {
    std::pair<int, int> counts;
    for (int index = 0; index < channel_count; ++index) {
      const pb::ChannelConfig config = cluster.get_stored_config(std::to_string(index));
      counts.first += is_member(config.membership(), node_id) ? 1 : 0;
      for (const pb::RenditionConfig& rendition : config.renditions()) {
        counts.second +=
            rendition.cpu_us_per_frame() > 0 && rendition.candidates(0) == node_id ? 1 : 0;
      }
    }
    return counts;
  }
  int count_moves() {
    return cluster.get_event_count("primary_rebalanced") +
           cluster.get_event_count("replica_replaced");
  }

  TestCluster cluster{5, 1, 2};
  int channel_count = 0;
};

TEST_F(LifecycleTest, RefusesBadRequestsAndChangesThatLeaveTooFewCabinets) {
  EXPECT_EQ(set_lifecycle({"c1-n1"}, "removed").status, 400);
  EXPECT_EQ(set_lifecycle({"c1-n1", "c9-n9"}, "drained").body["code"], "unknown_node");
  EXPECT_EQ(set_lifecycle({"c1-n1", "c2-n1", "c3-n1"}, "removing").status, 409);
  EXPECT_EQ(cluster.get_event_count("node_lifecycle_changed"), 0);
  EXPECT_EQ(set_lifecycle({"c1-n1", "c2-n1", "c3-n1"}, "drained").status, 200);
  EXPECT_EQ(set_lifecycle({"c4-n1"}, "drained").body["code"], "insufficient_cabinets");
}

TEST_F(LifecycleTest, DrainKeepsARunningRemoval) {
  create_channels(1);
  const NodeId node_id = cluster.get_stored_config("0").membership().replicas(0);
  const NodeId other_id = node_id == "c1-n1" ? "c2-n1" : "c1-n1";
  ASSERT_EQ(set_lifecycle({node_id}, "removing").status, 200);
  ASSERT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVING);
  ASSERT_EQ(set_lifecycle({node_id, other_id}, "drained").status, 200);
  cluster.set_isolated(node_id, true);  // Its stand-in primaries move only now.
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVED);
  EXPECT_EQ(cluster.get_stored_node(other_id).info().lifecycle(), pb::LIFECYCLE_DRAINED);
}

TEST_F(LifecycleTest, AppliesConcurrentRequestsWhollyOrNotAtAll) {
  const std::vector<std::vector<NodeId>> groups{{"c1-n1", "c2-n1"}, {"c3-n1", "c4-n1"}};
  for (const char* second_controller_id : {"c1-controller", "c2-controller"}) {
    std::vector<RequestId> request_ids;
    for (const char* controller_id : {"c1-controller", second_controller_id}) {
      const Json body{{"nodes", groups[request_ids.size()]}, {"lifecycle", "drained"}};
      request_ids.push_back(cluster.start_request(
          controller_id, {.kind = ControlRequest::Kind::kSetLifecycle, .body = body.dump()}));
    }
    cluster.run_for(5s);
    std::vector<int> statuses;
    for (std::size_t index = 0; index < groups.size(); ++index) {
      statuses.push_back(cluster.wait_for_reply(request_ids[index]).status);
      for (const NodeId& node_id : groups[index]) {
        EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(),
                  statuses.back() == 200 ? pb::LIFECYCLE_DRAINED : pb::LIFECYCLE_ACTIVE);
      }
    }
    EXPECT_THAT(statuses, testing::UnorderedElementsAre(200, 409));
    ASSERT_EQ(set_lifecycle({"c1-n1", "c2-n1", "c3-n1", "c4-n1"}, "active").status, 200);
  }
}

TEST_F(LifecycleTest, DrainSurvivesRestartKeepsReplicasAndCanBeUndone) {
  create_channels(5);
  const int replica_count = count_roles("c2-n1").first;
  ASSERT_EQ(set_lifecycle({"c2-n1"}, "drained").status, 200);
  cluster.get_node("c2-n1").snapshot.clear();
  cluster.start_node("c2-n1");
  cluster.run_for(100s);
  EXPECT_TRUE(cluster.get_node("c2-n1").context->is_draining());
  EXPECT_TRUE(cluster.get_stored_node("c2-n1").info().suppressed());
  EXPECT_EQ(count_roles("c2-n1").first, replica_count);
  ASSERT_EQ(set_lifecycle({"c2-n1"}, "active").status, 200);
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.get_node("c2-n1").context->is_draining());
  EXPECT_FALSE(cluster.get_stored_node("c2-n1").info().suppressed());
}

TEST_F(LifecycleTest, RemovesNodeOnlyAfterItsSegmentsAreCopied) {
  create_channels(1);
  const pb::Membership membership = cluster.get_stored_config("0").membership();
  const NodeId& node_id = membership.replicas(0);
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.get_node(id).backfills = is_member(membership, id);
  }
  ASSERT_EQ(set_lifecycle({node_id}, "removing").status, 200);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_stored_config("0").membership().retiring_replicas(),
              testing::ElementsAre(node_id));
  cluster.set_isolated(node_id, true);  // Its stand-in primaries move only now.
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVING);

  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).backfills = true;
  cluster.set_isolated(node_id, false);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_stored_node(node_id).info().lifecycle(), pb::LIFECYCLE_REMOVED);
  EXPECT_EQ(cluster.get_node(membership.replicas(1)).context->get_directory().get_cabinets().size(),
            4);
}

TEST_F(LifecycleTest, MovesEveryStandbyOffSeveralCabinetsThatAreBeingRemoved) {
  create_channels(40);
  const std::vector<NodeId> removed_ids{"c4-n1", "c5-n1"};
  ASSERT_EQ(set_lifecycle(removed_ids, "removing").status, 200);
  cluster.run_for(20s);
  int standby_count = 0;
  for (int index = 0; index < channel_count; ++index) {
    const pb::ChannelConfig config = cluster.get_stored_config(std::to_string(index));
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      for (int rank = 1; rank < rendition.candidates_size(); ++rank) {
        standby_count += contains_node(removed_ids, rendition.candidates(rank)) ? 1 : 0;
      }
    }
  }
  EXPECT_EQ(standby_count, 0);
}

TEST_F(LifecycleTest, FillsReturnedNodeGraduallyAfterRebalanceDelayAndThenStops) {
  cluster.set_isolated("c5-n1", true);
  cluster.run_for(10s);
  create_channels(10);
  cluster.set_isolated("c5-n1", false);
  cluster.run_for(595s);
  EXPECT_EQ(count_roles("c5-n1"), std::pair(0, 0));
  for (int interval = 0; interval < 40; ++interval) {
    const int move_count = count_moves();
    cluster.run_for(5s);
    EXPECT_LE(count_moves() - move_count, 3);
  }
  // An even share is 6 replicas and 6 primaries.
  EXPECT_GE(count_roles("c5-n1").first, 4);
  EXPECT_GE(count_roles("c5-n1").second, 2);
  const Revision revision = cluster.get_store().get_revision();
  cluster.run_for(200s);
  EXPECT_EQ(cluster.get_store().get_revision(), revision);
}

TEST_F(LifecycleTest, MovesNoPrimaryOffALightlyLoadedNode) {
  for (const char* node_id : {"c4-n1", "c5-n1"}) cluster.set_isolated(node_id, true);
  cluster.run_for(10s);
  create_channels(3);  // 29% of the other nodes' encoder budgets.
  for (const char* node_id : {"c4-n1", "c5-n1"}) cluster.set_isolated(node_id, false);
  cluster.run_for(800s);
  EXPECT_EQ(cluster.get_event_count("primary_rebalanced"), 0);
}

TEST_F(LifecycleTest, ControllersThatStartedTogetherDoNotRebalanceTogether) {
  for (const char* node_id : {"c4-n1", "c5-n1"}) cluster.set_isolated(node_id, true);
  cluster.run_for(10s);
  create_channels(10);
  for (const char* node_id : {"c4-n1", "c5-n1"}) cluster.set_isolated(node_id, false);
  cluster.restart_controllers();
  cluster.run_for(595s);
  for (int interval = 0; interval < 2000; ++interval) {
    const int move_count = count_moves();
    cluster.run_for(100ms);
    ASSERT_LE(count_moves() - move_count, 1);
  }
  EXPECT_GE(count_moves(), 6);
}

TEST_F(LifecycleTest, RegroupsH264LadderAfterTakeoversHaveSplitIt) {
  const auto get_primaries = [&] {
    const pb::ChannelConfig config = cluster.get_stored_config("video");
    std::set<NodeId> node_ids;
    for (const int index : {1, 2, 3}) node_ids.insert(config.renditions(index).candidates(0));
    return node_ids;
  };
  const RequestId request_id =
      cluster.start_request("c1-controller", {.kind = ControlRequest::Kind::kCreateChannel,
                                              .body = R"({"channel": "video", "codec": "h264"})"});
  ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
  ASSERT_EQ(get_primaries().size(), 1);
  cluster.set_isolated(*get_primaries().begin(), true);
  cluster.run_for(590s);
  EXPECT_GT(get_primaries().size(), 1);
  ASSERT_TRUE(cluster.wait_until([&] { return get_primaries().size() == 1; }, 200s));
  cluster.run_for(200s);
  EXPECT_EQ(get_primaries().size(), 1);
  EXPECT_EQ(cluster.get_event_count("ladder_regrouped"), 1);
}

TEST_F(LifecycleTest, MovesNothingToNodeThatKeepsFailing) {
  cluster.set_isolated("c5-n1", true);
  cluster.run_for(10s);
  create_channels(10);
  for (int outage = 0; outage < 2; ++outage) {
    cluster.set_isolated("c5-n1", false);
    cluster.run_for(400s);
    cluster.set_isolated("c5-n1", true);
    cluster.run_for(6s);
  }
  EXPECT_EQ(count_roles("c5-n1"), std::pair(0, 0));
}

}  // namespace
}  // namespace vmesh::control

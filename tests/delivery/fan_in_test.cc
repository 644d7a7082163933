// P28, and what the tree does for P9 instead of asking the replicas.

#include <gmock/gmock.h>

#include "core/channel.h"
#include "delivery/relay/relay_tree.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

constexpr std::size_t kRootRelayCount = 16;

Route get_route(TestNetwork& network, const NodeId& node_id) {
  const Context& context = network.get_node(node_id).context;
  return compute_route(context.get_directory(), network.config, context.get_settings());
}

void suppress_nodes(TestNetwork& network, const std::vector<NodeId>& node_ids) {
  for (const NodeId& observer_id : network.get_node_ids()) {
    Directory& directory = network.get_node(observer_id).context.get_directory();
    for (const NodeId& node_id : node_ids) {
      pb::NodeInfo node = *directory.find_node(node_id);
      node.set_suppressed(true);
      node.set_version(node.version() + 1);
      directory.update_node(node);
    }
  }
}

std::vector<NodeId> list_roots(TestNetwork& network) {
  std::vector<NodeId> node_ids = network.get_node_ids();
  std::erase_if(node_ids, [&](const NodeId& node_id) {
    return !get_route(network, node_id).sources.front().is_origin;
  });
  return node_ids;
}

std::vector<NodeId> list_live_nodes(const TestNetwork& network) {
  std::vector<NodeId> node_ids = network.get_node_ids();
  std::erase_if(node_ids, [&](const NodeId& id) { return network.dead_nodes.contains(id); });
  return node_ids;
}

// 480 nodes, each of which has viewers.
class FanInTest : public testing::Test {
 protected:
  FanInTest() {
    network_.filter = [this](const NodeId& source, const SendMessage& send) {
      if (send.message.delivery().to_origin()) replica_clients_.insert(source);
      if (send.message.delivery().has_busy()) ++busy_count_;
      return true;
    };
    network_.save_segments();
    network_.measure_delivery(network_.get_node_ids());
  }

  ~FanInTest() override {
    EXPECT_LE(network_.max_peer_count, FanInAudit::kMaxPeerCount);
    EXPECT_LE(replica_clients_.size(), kRootRelayCount);
  }

  void watch_segments(int segment_count) {
    for (int index = 0; index < segment_count; ++index) {
      for (const NodeId& node_id : list_live_nodes(network_)) {
        network_.start_request(node_id, ViewerRequest::Kind::kPlaylist);
      }
      network_.run_for(2s);
      network_.save_segments();
    }
  }

  void kill_relays(int first_cabinet, int end_cabinet) {
    for (int index = first_cabinet; index < end_cabinet; ++index) {
      for (const int slot : {0, 1}) network_.dead_nodes.insert(fmt::format("c{}-n{}", index, slot));
    }
  }

  TestNetwork network_{12, 40};
  std::set<NodeId> replica_clients_;
  int busy_count_ = 0;
};

TEST_F(FanInTest, SubstitutesServeTheEdgesOfTwoCabinetsWithoutRelays) {
  kill_relays(4, 6);
  watch_segments(1);
  EXPECT_LT(network_.measure_delivery(list_live_nodes(network_)), 150ms);
}

TEST_F(FanInTest, FullSubstitutesAnswerBusyAndTheTreeReturnsWithItsRelays) {
  kill_relays(3, 12);
  watch_segments(3);
  EXPECT_GT(network_.max_peer_count, 80U);
  busy_count_ = 0;
  watch_segments(2);
  EXPECT_GT(busy_count_, 0);
  // Each edge asks each of its substitutes once per retry delay.
  EXPECT_LT(busy_count_, 9 * 38 * 4);
  std::vector<NodeId> intact_ids = network_.get_node_ids();
  std::erase_if(intact_ids, [](const NodeId& node_id) {
    return std::stoi(TestNetwork::get_cabinet(node_id).substr(1)) >= 3;
  });
  EXPECT_LT(network_.measure_delivery(intact_ids), 150ms);

  network_.dead_nodes.clear();
  watch_segments(1);
  EXPECT_LT(network_.measure_delivery(network_.get_node_ids()), 150ms);
}

TEST_F(FanInTest, HoldsWhileEveryRelayIsSlow) {
  for (const NodeId& node_id : network_.get_node_ids()) {
    if (node_id.ends_with("-n0") || node_id.ends_with("-n1"))
      network_.added_delays[node_id] = 900ms;
  }
  watch_segments(3);
  network_.added_delays.clear();
  watch_segments(1);
  EXPECT_LT(network_.measure_delivery(network_.get_node_ids()), 150ms);
}

TEST_F(FanInTest, HoldsWhileTheReplicasHaveNoQuorum) {
  network_.dead_nodes = {"c0-n0", "c1-n0"};
  watch_segments(3);
  network_.dead_nodes.clear();
  watch_segments(1);
  EXPECT_LT(network_.measure_delivery(network_.get_node_ids()), 150ms);
}

TEST_F(FanInTest, HoldsWhileEveryNodeSendsJoinsToOneCabinet) {
  for (const NodeId& node_id : network_.get_node_ids()) {
    if (!node_id.starts_with("c5-")) network_.egress_bps[node_id] = TestNetwork::kUplinkBps;
  }
  network_.run_for(3s);
  for (int round = 0; round < 10; ++round) {
    for (const NodeId& node_id : network_.get_node_ids()) {
      network_.start_request(node_id, ViewerRequest::Kind::kJoin, {}, "");
    }
    network_.run_for(200ms);
  }
}

TEST(LargeCabinetTest, EdgesServeTheEdgesThatTheRelaysHaveNoRoomFor) {
  TestNetwork network(3, 150);
  network.save_segments();
  network.measure_delivery(network.get_node_ids());
  EXPECT_LT(network.measure_delivery(network.get_node_ids()), 20ms);
  EXPECT_LT(network.max_peer_count, 80U);
}

TEST(TreePositionTest, LossOfACabinetChangesOnlyTheParentsOfItsChildren) {
  for (const NodeId& victim_id : TestNetwork(30, 1).get_node_ids()) {
    TestNetwork network(30, 1);
    const auto list_parents = [&](const NodeId& node_id) {
      std::set<NodeId> parent_ids;
      for (const Source& source : get_route(network, node_id).sources) {
        if (source.role == Source::Role::kRegular) parent_ids.insert(source.node_id);
      }
      return parent_ids;
    };
    std::map<NodeId, std::set<NodeId>> old_parents;
    for (const NodeId& node_id : network.get_node_ids())
      old_parents[node_id] = list_parents(node_id);
    const std::vector<NodeId> root_ids = list_roots(network);
    suppress_nodes(network, {victim_id});
    for (auto& [node_id, parent_ids] : old_parents) {
      if (!contains_node(root_ids, node_id) && parent_ids.erase(victim_id) > 0) {
        EXPECT_THAT(list_parents(node_id),
                    testing::AllOf(testing::SizeIs(2), testing::IsSupersetOf(parent_ids),
                                   testing::Not(testing::Contains(victim_id))));
      } else {
        EXPECT_EQ(list_parents(node_id), parent_ids) << node_id;
      }
    }
  }
}

TEST(TreePositionTest, TwoCabinetsBecomeRootsWhenEveryRootIsSuppressed) {
  TestNetwork network(30, 1);
  const std::vector<NodeId> root_ids = list_roots(network);
  suppress_nodes(network, root_ids);
  EXPECT_EQ(list_roots(network).size(), root_ids.size() + 2);
  network.filter = [&](const NodeId& /*source*/, const SendMessage& send) {
    return send.message.delivery().to_origin() || !contains_node(root_ids, send.destination);
  };
  std::vector<NodeId> node_ids = network.get_node_ids();
  std::erase_if(node_ids, [&](const NodeId& node_id) { return contains_node(root_ids, node_id); });
  EXPECT_LT(network.measure_delivery(node_ids), 50ms);
}

TEST(PartialPartitionTest, ServesACabinetThatIsCutOffFromBothParentsAndEveryReplica) {
  TestNetwork network(14, 3);
  network.save_segments();
  for (int index = 3; index < 14; ++index) {
    const std::string cabinet = fmt::format("c{}", index);
    const Route route = get_route(network, cabinet + "-n0");
    if (route.sources.front().is_origin) continue;
    const std::set<std::string> unreachable = {"c0", "c1", "c2",
                                               TestNetwork::get_cabinet(route.sources[0].node_id),
                                               TestNetwork::get_cabinet(route.sources[1].node_id)};
    network.filter = [&](const NodeId& source, const SendMessage& send) {
      return TestNetwork::get_cabinet(source) != cabinet ||
             !unreachable.contains(TestNetwork::get_cabinet(send.destination));
    };
    const TimedResponse response = network.get_playlist(cabinet + "-n2");
    EXPECT_EQ(response.status, 200);
    EXPECT_LT(response.latency, 1s);
    EXPECT_LT(network.measure_delivery({cabinet + "-n2"}), 50ms);
    network.filter = nullptr;
  }
}

TEST(PartialPartitionTest, ServesAnEdgeWhoseRelaysReachOnlyOneReplica) {
  TestNetwork network(5, 3);
  network.save_segments();
  network.measure_delivery({"c0-n2"});
  network.filter = [](const NodeId& source, const SendMessage& send) {
    return !send.message.delivery().to_origin() || !source.starts_with("c0-") ||
           send.destination == "c0-n0";
  };
  const TimedResponse response = network.get_playlist("c0-n2");
  EXPECT_EQ(response.status, 200);
  EXPECT_LT(response.latency, 1500ms);
}

}  // namespace
}  // namespace vmesh::delivery

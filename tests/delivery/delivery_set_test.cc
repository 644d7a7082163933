#include <gmock/gmock.h>

#include "delivery/admission/set_router.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

// Returns the host of the first URL of a variant, and that of the last.
std::pair<NodeId, NodeId> parse_hosts(const TimedResponse& response) {
  const std::string& body = *response.body;
  const auto parse_host = [&](std::size_t position) {
    position += std::string_view("\nhttp://").size();
    return body.substr(position, body.find(':', position) - position);
  };
  return {parse_host(body.find("\nhttp://")), parse_host(body.rfind("\nhttp://"))};
}

// 12 cabinets of 10 nodes. Each viewer requests one segment every 2 s.
class DeliverySetTest : public testing::Test {
 protected:
  static constexpr int kCabinetCount = 12;

  void start_network(int region_count) {
    network_.emplace(kCabinetCount, 10, 1, [&](pb::NodeInfo& node) {
      node.set_region(fmt::format("r{}", std::stoi(node.cabinet().substr(1)) % region_count));
      node.set_uplink_bps(25'000'000'000);
    });
    node_ids_ = network_->get_node_ids();
    network_->save_segments();
  }

  // The joins enter at the nodes in turn, evenly over 2 s.
  void run_segment(int join_count) {
    constexpr int kStepCount = 20;
    std::vector<RequestId> request_ids;
    for (const auto& [node_id, count] : viewer_counts_) network_->watch_segment(node_id, count);
    for (int step = 0; step < kStepCount; ++step) {
      while (std::ssize(request_ids) * kStepCount < join_count * (step + 1)) {
        request_ids.push_back(network_->start_request(
            node_ids_[next_index_++ * 7 % node_ids_.size()], ViewerRequest::Kind::kJoin, {}, ""));
      }
      network_->run_for(100ms);
    }
    network_->save_segments();
    for (const RequestId request_id : request_ids) {
      const TimedResponse response = network_->wait_for_response(request_id);
      ASSERT_EQ(response.status, 200);
      const auto [target_id, backup_id] = parse_hosts(response);
      EXPECT_NE(TestNetwork::get_cabinet(target_id), TestNetwork::get_cabinet(backup_id));
      ++viewer_counts_[target_id];
      backup_ids_.insert(backup_id);
    }
  }

  std::optional<TestNetwork> network_;
  std::vector<NodeId> node_ids_;
  std::size_t next_index_ = 0;
  std::map<NodeId, std::uint32_t> viewer_counts_;
  std::set<NodeId> backup_ids_;
};

TEST_F(DeliverySetTest, TwoNodesServeAndBackUpAColdChannel) {
  start_network(1);
  for (int index = 0; index < 6; ++index) run_segment(40);
  EXPECT_EQ(viewer_counts_.size(), 2U);
  for (const NodeId& node_id : backup_ids_) EXPECT_TRUE(viewer_counts_.contains(node_id));
  EXPECT_EQ(network_->event_counts["stream_opened"], 2);
  EXPECT_LE(network_->max_peer_count, kCabinetCount + 10U);
}

TEST_F(DeliverySetTest, KeepsAJoinInItsRegion) {
  for (const int region_count : {3, kCabinetCount}) {
    start_network(region_count);
    std::set<NodeId> target_ids;
    for (const NodeId& node_id : node_ids_) {
      const auto [target_id, backup_id] = parse_hosts(network_->join_channel(node_id));
      const auto get_region = [&](const NodeId& id) {
        return network_->get_node(id).context.get_settings().self.region();
      };
      EXPECT_EQ(get_region(target_id), get_region(node_id));
      EXPECT_EQ(get_region(backup_id) == get_region(node_id), region_count < kCabinetCount);
      target_ids.insert(target_id);
    }
    EXPECT_EQ(target_ids.size(), std::min(2 * region_count, kCabinetCount));
  }
}

TEST_F(DeliverySetTest, GrowsWithTheAudienceAndShrinksAfterIt) {
  constexpr int kViewerCount = 3000;
  start_network(1);
  for (int index = 0; index < kViewerCount / 50; ++index) run_segment(50);
  EXPECT_GE(viewer_counts_.size(), kViewerCount / SetRouter::kMemberViewerCount);
  EXPECT_LE(viewer_counts_.size(), 2 * kViewerCount / SetRouter::kMemberViewerCount);
  for (const auto& [node_id, count] : viewer_counts_) {
    EXPECT_LE(count, SetRouter::kMemberViewerCount * 11 / 10) << node_id;
  }
  for (int index = 0; index < 10; ++index) {
    viewer_counts_.clear();
    run_segment(40);
  }
  EXPECT_EQ(viewer_counts_.size(), 2U);
}

TEST_F(DeliverySetTest, SpreadsARaidWithoutRefusal) {
  start_network(1);
  constexpr int kJoinCount = 10'000;
  run_segment(kJoinCount);
  // An entry node routes its first 30 joins, and serves the rest. While joins are routed, a
  // member's count of them decays with a time constant of 6 s, and it admits that many more.
  constexpr double kRoutedJoinCount = 30;
  const double entry_join_count = kJoinCount / static_cast<double>(node_ids_.size());
  const double routing_duration_s = 2 * kRoutedJoinCount / entry_join_count;
  const double max_count = SetRouter::kMemberViewerCount * (1 + routing_duration_s / 6) +
                           entry_join_count - kRoutedJoinCount;
  for (const auto& [node_id, count] : viewer_counts_) EXPECT_LE(count, max_count) << node_id;
  EXPECT_LE(network_->max_peer_count, FanInAudit::kMaxPeerCount);
}

TEST_F(DeliverySetTest, SkipsDeadMembersAndADeadRouter) {
  start_network(1);
  run_segment(40);
  for (const auto& [node_id, count] : viewer_counts_) network_->dead_nodes.insert(node_id);
  for (const NodeId& node_id : node_ids_) {
    if (!node_id.ends_with("-n5")) continue;
    const TimedResponse response = network_->join_channel(node_id);
    ASSERT_EQ(response.status, 200);
    EXPECT_FALSE(network_->dead_nodes.contains(parse_hosts(response).first));
  }
}

TEST_F(DeliverySetTest, BusyMemberGivesWayOnlyIfOtherNodesHaveRoom) {
  start_network(1);
  run_segment(40);
  const std::map<NodeId, std::uint32_t> members = std::exchange(viewer_counts_, {});
  for (const auto& [node_id, count] : members) network_->egress_bps[node_id] = 18.5e9;
  network_->run_for(10s);
  run_segment(40);
  EXPECT_LE(viewer_counts_.size(), 3U);
  for (const auto& [node_id, count] : viewer_counts_) EXPECT_FALSE(members.contains(node_id));

  for (const NodeId& node_id : node_ids_) network_->egress_bps[node_id] = 18.5e9;
  viewer_counts_.clear();
  network_->run_for(10s);
  run_segment(40);
  for (const auto& [node_id, count] : viewer_counts_) EXPECT_TRUE(members.contains(node_id));
}

}  // namespace
}  // namespace vmesh::delivery

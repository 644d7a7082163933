#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "delivery/admission/admission_token.h"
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

  void start_network(int region_count, int zone_count = kCabinetCount) {
    network_.emplace(kCabinetCount, 10, 1, [&](pb::NodeInfo& node) {
      node.set_region(fmt::format("r{}", std::stoi(node.cabinet().substr(1)) % region_count));
      node.set_zone(fmt::format("z{}", std::stoi(node.cabinet().substr(1)) % zone_count));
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
        request_ids.push_back(
            network_->start_request(select_entry_node(), ViewerRequest::Kind::kJoin, {}, ""));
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
      viewers_.push_back({target_id, backup_id, fmt::format("listed={}.{}", target_id, backup_id)});
    }
  }

  const NodeId& select_entry_node() { return node_ids_[next_index_++ * 7 % node_ids_.size()]; }

  // Each viewer polls its steering server once in 6 s, and follows the manifest.
  void run_steering_interval() {
    constexpr std::size_t kSegmentCount = 3;
    for (std::size_t segment = 0; segment < kSegmentCount; ++segment) {
      for (std::size_t index = segment; index < viewers_.size(); index += kSegmentCount) {
        Viewer& viewer = viewers_[index];
        network_->query = viewer.query + "&_HLS_pathway=" + viewer.node_id;
        const auto manifest =
            nlohmann::json::parse(*network_
                                       ->wait_for_response(network_->start_request(
                                           viewer.backup_id, ViewerRequest::Kind::kSteering))
                                       .body);
        const std::string url = manifest["RELOAD-URI"];
        viewer = {manifest["PATHWAY-PRIORITY"][0], manifest["PATHWAY-PRIORITY"][1],
                  url.substr(url.find('?') + 1)};
      }
      network_->query.clear();
      viewer_counts_.clear();
      for (const Viewer& viewer : viewers_) ++viewer_counts_[viewer.node_id];
      run_segment(0);
    }
  }

  struct Viewer {
    NodeId node_id;
    NodeId backup_id;
    std::string query;  // Of its steering URL.
  };

  std::optional<TestNetwork> network_;
  std::vector<NodeId> node_ids_;
  std::size_t next_index_ = 0;
  std::map<NodeId, std::uint32_t> viewer_counts_;
  std::set<NodeId> backup_ids_;
  std::vector<Viewer> viewers_;
};

TEST_F(DeliverySetTest, TwoNodesServeAndBackUpAColdChannel) {
  start_network(1);
  for (int index = 0; index < 6; ++index) run_segment(40);
  EXPECT_EQ(viewer_counts_.size(), 2U);
  for (const NodeId& node_id : backup_ids_) EXPECT_TRUE(viewer_counts_.contains(node_id));
  EXPECT_EQ(network_->event_counts["stream_opened"], 2);
  EXPECT_LE(network_->max_peer_count, kCabinetCount + 10U);
}

TEST_F(DeliverySetTest, ReplicasServeAColdChannelSoNoSegmentIsRelayed) {
  start_network(1);
  for (int index = 0; index < 3; ++index) run_segment(40);
  for (const auto& [node_id, count] : viewer_counts_) {
    EXPECT_TRUE(network_->get_node(node_id).replica.active) << node_id;
  }
  EXPECT_EQ(network_->event_counts["segment_crossed_uplink"], 0);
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
  EXPECT_GE(viewer_counts_.size(), kViewerCount / SetMember::kMaxShare);
  EXPECT_LE(viewer_counts_.size(), 2 * kViewerCount / SetMember::kMaxShare);
  for (const auto& [node_id, count] : viewer_counts_) {
    EXPECT_LE(count, SetMember::kMaxShare * 11 / 10) << node_id;
  }
  for (int index = 0; index < 10; ++index) {
    viewer_counts_.clear();
    run_segment(40);
  }
  EXPECT_EQ(viewer_counts_.size(), 2U);
}

TEST_F(DeliverySetTest, SpreadsARaidWithoutRefusal) {
  start_network(1);
  run_segment(10'000);
  EXPECT_EQ(viewer_counts_.size(), node_ids_.size());
  for (const auto& [node_id, count] : viewer_counts_) {
    EXPECT_LE(count, SetMember::kMaxShare) << node_id;
  }
  // A node hears only from its cabinet, and from one relay of each other cabinet.
  EXPECT_LE(network_->max_peer_count, kCabinetCount + 10U);
}

TEST_F(DeliverySetTest, SteeringShrinksTheSetAfterARaid) {
  start_network(1);
  run_segment(2400);
  ASSERT_GT(viewer_counts_.size(), 100U);
  viewers_.resize(viewers_.size() / 4);
  for (int index = 0; index < 30; ++index) run_steering_interval();
  // 600 viewers need 2 to 4 nodes. Those of a set of twice a router's size stay.
  EXPECT_LE(viewer_counts_.size(), 12U);
  for (const Viewer& viewer : viewers_) {
    EXPECT_NE(TestNetwork::get_cabinet(viewer.node_id), TestNetwork::get_cabinet(viewer.backup_id));
  }
  const std::map<NodeId, std::uint32_t> counts = viewer_counts_;
  for (int index = 0; index < 6; ++index) run_steering_interval();
  EXPECT_EQ(viewer_counts_, counts);
}

TEST_F(DeliverySetTest, ViewersOfALostCabinetAndTheirNewBackupsStayNearTheSet) {
  start_network(1);
  for (int index = 0; index < 6; ++index) run_segment(40);
  const std::string cabinet = TestNetwork::get_cabinet(viewer_counts_.begin()->first);
  network_->update_nodes(
      [&](pb::NodeInfo& node) { node.set_suppressed(node.cabinet() == cabinet); });
  run_steering_interval();
  std::set<NodeId> node_ids;
  for (const Viewer& viewer : viewers_) node_ids.insert({viewer.node_id, viewer.backup_id});
  EXPECT_LE(node_ids.size(), 3U);
  for (const NodeId& node_id : node_ids) EXPECT_NE(TestNetwork::get_cabinet(node_id), cabinet);
}

TEST_F(DeliverySetTest, NodeAndBackupAreInDifferentZones) {
  for (const int region_count : {1, kCabinetCount}) {
    start_network(region_count, 3);
    const auto get_zone = [](const NodeId& node_id) { return std::stoi(node_id.substr(1)) % 3; };
    for (const int join_count : {40, 2400}) run_segment(join_count);
    for (const Viewer& viewer : std::exchange(viewers_, {})) {
      ASSERT_NE(get_zone(viewer.node_id), get_zone(viewer.backup_id));
    }
  }
}

TEST_F(DeliverySetTest, OffersNoNodeWhoseDeliveryPortIsSilent) {
  start_network(1);
  network_->update_nodes(
      [](pb::NodeInfo& node) { node.set_delivery_unavailable(node.id() == "c4-n0"); });
  network_->dead_nodes = {"c4-n0"};
  std::erase(node_ids_, "c4-n0");
  std::erase(node_ids_, "c4-n1");  // run_segment needs a count that is no multiple of 7.
  for (const int join_count : {40, 2400}) run_segment(join_count);
  EXPECT_FALSE(viewer_counts_.contains("c4-n0"));
  EXPECT_FALSE(backup_ids_.contains("c4-n0"));
  EXPECT_GT(backup_ids_.size(), 100U);
}

// The barrier of a channel stalls, and its viewers time out and join again, every second.
TEST_F(DeliverySetTest, RejoinsDuringAStallReachNoFurtherNodeAndSendFewMessages) {
  constexpr int kRejoinsPerSecond = 2400;
  constexpr int kSecondCount = 8;
  for (const int region_count : {1, kCabinetCount}) {
    start_network(region_count);
    viewer_counts_.clear();
    for (int index = 0; index < 6; ++index) run_segment(40);
    std::set<NodeId> asked_ids;
    int request_count = 0;
    network_->filter = [&](const NodeId& source, const SendMessage& send) {
      const pb::DeliveryMessage& body = send.message.delivery();
      request_count += static_cast<int>(body.has_admit_request());
      if (body.has_barrier_request()) asked_ids.insert(source);
      return !body.to_origin();
    };
    network_->query = format_admission_token(network_->config);
    for (int step = 0; step < 10 * kSecondCount; ++step) {
      if (step == 5 * kSecondCount) request_count = 0;  // The reserve is spent.
      for (int index = 0; index < kRejoinsPerSecond / 10; ++index) {
        network_->start_request(select_entry_node(), ViewerRequest::Kind::kJoin, {}, "");
      }
      network_->run_for(100ms);
    }
    // A healthy join sends up to 2 requests.
    EXPECT_LE(request_count, 2.2 * kRejoinsPerSecond * kSecondCount / 2) << region_count;
    // The members, with 2 substitutes in each region, and the relays above them.
    EXPECT_LE(asked_ids.size(), 3U * kCabinetCount) << region_count;
  }
}

// No viewer gets a segment, so every member counts none.
TEST_F(DeliverySetTest, RejoinsOfAStalledPopularChannelStayAtTheirEntryNodes) {
  start_network(1);
  run_segment(2400);
  int request_count = 0;
  network_->filter = [&](const NodeId& source, const SendMessage& send) {
    request_count +=
        static_cast<int>(send.message.delivery().has_admit_request() && source != send.destination);
    return true;
  };
  network_->query = format_admission_token(network_->config);
  for (int index = 0; index < 12; ++index) {
    viewer_counts_.clear();
    backup_ids_.clear();
    request_count = 0;
    run_segment(480);
  }
  EXPECT_EQ(viewer_counts_.size(), node_ids_.size());
  EXPECT_GT(backup_ids_.size(), 100U);
  EXPECT_EQ(request_count, 0);
}

// The rejoins are too few for an entry node to serve them itself.
TEST_F(DeliverySetTest, DoesNotShrinkWhileViewersJoinAgain) {
  start_network(1);
  run_segment(2400);
  network_->query = format_admission_token(network_->config);
  for (int index = 0; index < 15; ++index) {
    viewer_counts_.clear();
    backup_ids_.clear();
    run_segment(48);
  }
  EXPECT_GT(viewer_counts_.size(), 24U);
  EXPECT_GT(backup_ids_.size(), 24U);
}

TEST_F(DeliverySetTest, DoesNotShrinkForMembersThatHaveLostTheirViewers) {
  start_network(1);
  const DeliverySet set(network_->get_node("c5-n0").context, network_->config);
  constexpr std::size_t kMemberCount = 10;
  MonotonicTime now = network_->get_time();
  SetSize size;
  for (int index = 0; index < 100; ++index) size.record_join(set, kMemberCount, now);
  // One member answers in each second, and the fourth has no viewers.
  const auto record_answers = [&](double fill_ratio) {
    for (std::size_t index = 0; index < 3 * kMemberCount; ++index) {
      size.record_fill_ratio(set, index % kMemberCount == 3 ? 0 : fill_ratio,
                             {size.get_size(set), index % kMemberCount, kMemberCount}, now += 1s);
    }
  };
  record_answers(0.6);
  EXPECT_EQ(size.get_size(set), set.get_max_size());
  record_answers(0.2);
  EXPECT_LT(size.get_size(set), set.get_max_size() / 2);
}

TEST_F(DeliverySetTest, CongestedEntryNodeLimitsOnlyRejoinsThatNeedMessages) {
  constexpr int kRejoinCount = 50;
  const NodeId node_id = "c5-n4";
  start_network(1);
  run_segment(2400);
  network_->get_node(node_id).context.set_link_source(
      [](const NodeId&) { return LinkEstimate{.round_trip = 10ms, .congestion_delay = 450ms}; });
  for (int index = 0; index < 3; ++index) {
    viewer_counts_ = {{node_id, SetMember::kMaxShare}};
    // A queue counts as load once the viewer threads report refused joins.
    network_->send_request(
        node_id, {.kind = ViewerRequest::Kind::kJoin, .channel = "final", .request_count = 100});
    for (const pb::RenditionConfig& rendition : network_->config.renditions()) {
      network_->start_request(node_id, ViewerRequest::Kind::kPlaylist, {}, rendition.name());
    }
    run_segment(0);
    network_->save_ladder({kSourceLog, kLogId.number + 1});
  }
  network_->query = format_admission_token(network_->config);
  const auto count_admissions = [&] {
    std::vector<RequestId> request_ids(kRejoinCount);
    for (RequestId& request_id : request_ids) {
      request_id = network_->start_request(node_id, ViewerRequest::Kind::kJoin, {}, "");
    }
    return std::ranges::count_if(request_ids, [&](RequestId request_id) {
      return network_->wait_for_response(request_id).status == 200;
    });
  };
  network_->run_for(500ms);
  EXPECT_LT(count_admissions(), kRejoinCount / 2);
  // The admitted ones have just confirmed the variants.
  EXPECT_EQ(count_admissions(), kRejoinCount);
}

TEST_F(DeliverySetTest, SteeringServersWithoutViewersDoNotSendAllViewersToTheReplicas) {
  start_network(1);
  run_segment(2400);
  viewer_counts_.clear();
  for (int index = 0; index < 6; ++index) run_segment(0);
  // The raid's first viewers have backups in a small set.
  std::erase_if(viewers_, [](const Viewer& viewer) { return viewer.backup_id.ends_with("-n0"); });
  // Each has failed over to its backup, and needs a new one.
  for (Viewer& viewer : viewers_) viewer.node_id = viewer.backup_id;
  run_steering_interval();
  const auto replica_backup_count = std::ranges::count_if(viewers_, [&](const Viewer& viewer) {
    return network_->get_node(viewer.backup_id).replica.active;
  });
  EXPECT_LT(replica_backup_count, std::ssize(viewers_) / 4);
}

TEST_F(DeliverySetTest, SkipsDeadMembersAndADeadRouter) {
  start_network(1);
  run_segment(40);
  // Both members are replicas, so they keep answering as such: a join needs a quorum.
  network_->filter = [&](const NodeId& /*source*/, const SendMessage& send) {
    return !viewer_counts_.contains(send.destination) || send.message.delivery().to_origin();
  };
  for (const NodeId& node_id : node_ids_) {
    if (!node_id.ends_with("-n5")) continue;
    const TimedResponse response = network_->join_channel(node_id);
    ASSERT_EQ(response.status, 200);
    EXPECT_FALSE(viewer_counts_.contains(parse_hosts(response).first));
  }
}

// Both routers of a cabinet, and the two members in turn. Their timeouts outlast a join.
TEST_F(DeliverySetTest, SkipsRoutersAndAMemberOnSlowHosts) {
  start_network(1);
  run_segment(40);
  const std::map<NodeId, std::uint32_t> members = viewer_counts_;
  for (const auto& [member_id, count] : members) {
    start_network(1);
    for (const NodeId& node_id : {NodeId("c5-n0"), NodeId("c5-n1"), member_id}) {
      network_->added_delays[node_id] = 1s;
    }
    for (const NodeId& node_id : node_ids_) {
      network_->get_node(node_id).context.set_link_source([this](const NodeId& peer) {
        const Duration delay = network_->added_delays[peer];
        return LinkEstimate{.round_trip = 10ms + delay, .peer_congestion_delay = delay};
      });
    }
    for (const char* node_id : {"c5-n2", "c5-n3", "c5-n4", "c6-n2", "c7-n2", "c8-n2", "c9-n2"}) {
      const TimedResponse response = network_->join_channel(node_id);
      ASSERT_EQ(response.status, 200) << node_id;
      EXPECT_LT(response.latency, 100ms) << node_id;
      const auto [target_id, backup_id] = parse_hosts(response);
      EXPECT_NE(target_id, member_id);
      EXPECT_NE(backup_id, member_id);
    }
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

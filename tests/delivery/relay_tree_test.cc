#include "delivery/relay/relay_tree.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "core/channel.h"
#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

void suppress_node(TestNetwork& network, const NodeId& observer_id, const NodeId& node_id) {
  Directory& directory = network.get_node(observer_id).context.get_directory();
  pb::NodeInfo node = *directory.find_node(node_id);
  node.set_suppressed(true);
  node.set_version(node.version() + 1);
  directory.update_node(node);
}

Route get_route(TestNetwork& network, const NodeId& node_id) {
  const Context& context = network.get_node(node_id).context;
  return compute_route(context.get_directory(), network.config, context.get_settings());
}

TEST(RelayTreeTest, SkipsSuppressedRelayUnlessItIsTheLastCandidate) {
  TestNetwork network(3, 3);
  EXPECT_THAT(get_route(network, "c0-n2").relays, testing::ElementsAre("c0-n0", "c0-n1"));
  suppress_node(network, "c0-n2", "c0-n0");
  EXPECT_THAT(get_route(network, "c0-n2").relays, testing::ElementsAre("c0-n1", "c0-n2"));
  suppress_node(network, "c0-n2", "c0-n1");
  EXPECT_THAT(get_route(network, "c0-n2").relays, testing::ElementsAre("c0-n2", "c0-n0"));
}

// The default number of roots.
TestNetwork create_flat_network(int cabinet_count, int nodes_per_cabinet) {
  return {cabinet_count, nodes_per_cabinet, 1, {}, false, Settings().root_cabinet_count};
}

TEST(FlatTreeTest, BarrierOfAnEdgeInAnyOfSixtyCabinetsTakesOneRoundTripBetweenCabinets) {
  TestNetwork network = create_flat_network(60, 3);
  network.save_segments();
  network.measure_delivery(network.get_node_ids());
  network.run_for(1s);
  for (int index = 0; index < 60; ++index) {
    EXPECT_LE(network.get_playlist(fmt::format("c{}-n2", index)).latency, 14ms) << index;
  }
  EXPECT_LE(network.max_peer_count, 59U + 2 + 21);
}

TEST(FlatTreeTest, ReplicasShareThePushesAndReserveRoomForEveryRoot) {
  TestNetwork network = create_flat_network(60, 2);
  std::map<NodeId, int> push_counts;
  std::map<NodeId, std::size_t> child_counts;
  for (const NodeId& node_id : network.get_node_ids()) {
    const std::vector<Source> sources = get_route(network, node_id).sources;
    ++push_counts[sources.front().node_id];
    for (const Source& source : sources) {
      if (!source.is_guest && source.node_id != node_id) ++child_counts[source.node_id];
    }
  }
  for (const auto& [node_id, count] : child_counts) {
    EXPECT_LE(count, get_route(network, node_id).max_child_count) << node_id;
    EXPECT_LE(push_counts[node_id], 25) << node_id;
  }
}

TEST(FlatTreeTest, DeliversWithoutTimeoutWhenAFirstRelayOrAReplicaDies) {
  for (const char* victim_id : {"c0-n0", "c1-n0", "c2-n0", "c7-n0"}) {
    TestNetwork network = create_flat_network(20, 3);
    std::vector<NodeId> node_ids = network.get_node_ids();
    std::erase(node_ids, victim_id);
    network.measure_delivery(node_ids);
    const Sequence sequence = network.live_edge.next_sequence();
    network.filter = [&](const NodeId& source, const SendMessage& /*send*/) {
      return source != victim_id || network.live_edge.next_sequence() == sequence;
    };
    EXPECT_LT(network.measure_delivery(node_ids), 150ms) << victim_id;
  }
}

TEST(FlatTreeTest, RootThatReachesNoReplicaUsesAnEarlierCabinet) {
  TestNetwork network = create_flat_network(20, 1);
  network.save_segments();
  const std::vector<NodeId> node_ids = network.get_node_ids();
  const NodeId root_id = *std::ranges::max_element(node_ids, {}, [&](const NodeId& node_id) {
    return network.get_node(node_id).replica.active ? 0
                                                    : get_route(network, node_id).sources.size();
  });
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    return source != root_id || !network.get_node(send.destination).replica.active;
  };
  EXPECT_EQ(network.get_playlist(root_id).next_sequence, 1U);
}

TEST(RelayTreeTest, BoundsFanOutWithSixtyCabinets) {
  TestNetwork network(60, 1);
  std::map<NodeId, int> child_counts;
  for (const NodeId& node_id : network.get_node_ids()) {
    ++child_counts[get_route(network, node_id).sources.front().node_id];
  }
  for (const auto& [node_id, child_count] : child_counts) {
    const bool is_replica = network.get_node(node_id).replica.active;
    EXPECT_LE(child_count, is_replica ? 16 : 8) << node_id;
  }
}

TEST(RelayTreeTest, ConnectsEveryCabinetWithoutTheZoneOfAllEightRoots) {
  constexpr int kCabinetCount = 60;
  constexpr std::size_t kLostCabinetCount = 20;
  TestNetwork unzoned(kCabinetCount, 1);
  const std::vector<std::string_view> cabinets =
      sort_cabinets(unzoned.get_node("c0-n0").context.get_directory(), unzoned.config.id());
  TestNetwork network(kCabinetCount, 1, 1, [&](pb::NodeInfo& node) {
    const auto index =
        static_cast<std::size_t>(std::ranges::find(cabinets, node.cabinet()) - cabinets.begin());
    node.set_zone(fmt::format("z{}", index / kLostCabinetCount));
  });
  std::set<NodeId> connected_ids;
  int root_count = 0;
  for (std::size_t index = kLostCabinetCount; index < cabinets.size(); ++index) {
    const NodeId node_id = fmt::format("{}-n0", cabinets[index]);
    const std::vector<Source> sources = get_route(network, node_id).sources;
    ASSERT_GE(sources.size(), 3U);
    if (sources.front().is_origin) {
      if (!network.get_node(node_id).replica.active) ++root_count;
    } else {
      EXPECT_TRUE(std::any_of(sources.begin(), sources.begin() + 3, [&](const Source& source) {
        return connected_ids.contains(source.node_id);
      })) << node_id;
    }
    connected_ids.insert(node_id);
  }
  EXPECT_EQ(root_count, 1);
}

TEST(RelayTreeTest, SendsSegmentAcrossEachUplinkOnce) {
  TestNetwork network(20, 4);
  network.save_segments();
  ASSERT_LT(network.measure_delivery(network.get_node_ids()), 50ms);
  network.inbound_segment_counts.clear();
  for (int index = 0; index < 3; ++index) {
    EXPECT_LT(network.measure_delivery(network.get_node_ids()), 20ms);
  }
  EXPECT_GE(network.inbound_segment_counts.size(), 17U);
  for (const auto& [cabinet, count] : network.inbound_segment_counts)
    EXPECT_EQ(count, 3) << cabinet;
}

TEST(RelayTreeTest, SendsNoSegmentToRelayWithOnlyNoticeSubscribers) {
  TestNetwork network(4, 3);
  ASSERT_LT(network.measure_delivery({"c3-n2"}), 20ms);
  EXPECT_THAT(network.received_segment_counts,
              testing::ElementsAre(testing::Pair("c3-n0", 1), testing::Pair("c3-n2", 1)));
}

TEST(RelayTreeTest, CoalescesConcurrentMissesOfOneCabinet) {
  TestNetwork network(4, 6);
  network.save_segments(20);
  std::vector<RequestId> requests;
  for (const char* node_id : {"c3-n2", "c3-n2", "c3-n3", "c3-n4", "c3-n5"}) {
    requests.push_back(network.start_request(node_id, ViewerRequest::Kind::kSegment, 3));
  }
  for (const RequestId request_id : requests) {
    EXPECT_EQ(*network.wait_for_response(request_id).body, "body 3");
  }
  EXPECT_EQ(network.inbound_segment_counts["c3"], 1);
  EXPECT_EQ(network.event_counts["segment_crossed_uplink"], 1);
  EXPECT_EQ(network.received_segment_counts["c3-n2"], 1);
}

TEST(RelayTreeTest, DeliversWithoutTimeoutWhenAnyNodeDiesJustBeforeSegment) {
  Duration worst_delay{};
  for (const NodeId& victim_id : TestNetwork(11, 3).get_node_ids()) {
    if (victim_id.ends_with("n2")) continue;
    TestNetwork network(11, 3);
    std::vector<NodeId> viewer_nodes = network.get_node_ids();
    std::erase(viewer_nodes, victim_id);
    network.measure_delivery(viewer_nodes);
    const Sequence sequence = network.live_edge.next_sequence();
    network.filter = [&](const NodeId& source, const SendMessage& /*send*/) {
      return source != victim_id || network.live_edge.next_sequence() == sequence;
    };
    worst_delay = std::max(worst_delay, network.measure_delivery(viewer_nodes));
  }
  RecordProperty("worst_delay_ms", static_cast<int>(worst_delay / 1ms));
  EXPECT_LT(worst_delay, 150ms);
}

TEST(RelayTreeTest, PullsSegmentWhenRelayDiesBetweenNoticeAndPush) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    const pb::DeliveryMessage& body = send.message.delivery();
    if (source != "c3-n0") return true;
    if (send.destination == "c3-n2" && body.has_notice() && !body.notice().is_reply()) {
      network.dead_nodes.insert(source);
    }
    return !body.has_push();
  };
  const Duration delay = network.measure_delivery({"c3-n2"});
  RecordProperty("delay_ms", static_cast<int>(delay / 1ms));
  EXPECT_LT(delay, 500ms);
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 20ms);
}

TEST(RelayTreeTest, ReplacesDeadPushSourceWhileSegmentIsOverdue) {
  for (Duration phase{}; phase < 1s; phase += 100ms) {
    TestNetwork network(4, 3);
    network.get_playlist("c3-n0");
    network.run_for(phase);
    network.save_segments();
    network.run_for(2s);
    network.dead_nodes = {get_route(network, "c3-n0").sources.front().node_id};
    network.run_for(660ms);
    network.save_segments();
    network.run_for(20ms);
    EXPECT_EQ(network.received_segment_counts["c3-n0"], 2) << "phase_ms=" << phase / 1ms;
  }
}

TEST(RelayTreeTest, ServesColdRequestsWhileAnyCabinetIsIsolated) {
  Duration worst_latency{};
  for (int index = 0; index < 12; ++index) {
    TestNetwork network(12, 3);
    network.save_segments(3);
    const std::string cabinet = "c" + std::to_string(index);
    network.isolated_cabinets.insert(cabinet);
    std::vector<RequestId> requests;
    for (const NodeId& node_id : network.get_node_ids()) {
      if (TestNetwork::get_cabinet(node_id) == cabinet) continue;
      requests.push_back(network.start_request(node_id, ViewerRequest::Kind::kPlaylist));
      requests.push_back(network.start_request(node_id, ViewerRequest::Kind::kSegment, 2));
    }
    for (const RequestId request_id : requests) {
      const TimedResponse response = network.wait_for_response(request_id);
      EXPECT_EQ(response.status, 200);
      worst_latency = std::max(worst_latency, response.latency);
    }
  }
  RecordProperty("worst_latency_ms", static_cast<int>(worst_latency / 1ms));
  EXPECT_LT(worst_latency, 300ms);
}

// Returns how many segments each node sends for one new segment that all of `node_ids` watch.
std::map<NodeId, int> count_sent_segments(TestNetwork& network,
                                          const std::vector<NodeId>& node_ids) {
  std::map<NodeId, int> counts;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    if (send.lane == Lane::kBulk) ++counts[source];
    return true;
  };
  EXPECT_LT(network.measure_delivery(node_ids), 20ms);
  network.filter = nullptr;
  return counts;
}

// The nodes of cabinet c3, which has no replica.
std::vector<NodeId> list_last_cabinet(const TestNetwork& network) {
  std::vector<NodeId> node_ids = network.get_node_ids();
  std::erase_if(node_ids, [](const NodeId& node_id) { return !node_id.starts_with("c3"); });
  return node_ids;
}

void expect_bounded_fan_out(TestNetwork& network, const std::vector<NodeId>& node_ids) {
  int total_count = 0;
  for (const auto& [node_id, count] : count_sent_segments(network, node_ids)) {
    EXPECT_LE(count, 8) << node_id;
    total_count += count;
  }
  EXPECT_EQ(total_count, node_ids.size());
}

TEST(RelayTreeTest, BoundsFanOutInCabinetOfFortyNodes) {
  TestNetwork network(4, 40);
  expect_bounded_fan_out(network, list_last_cabinet(network));
  EXPECT_EQ(network.inbound_segment_counts["c3"], 1);
}

TEST(RelayTreeTest, DeliversWithoutTimeoutAndRestoresFanOutWhenFeederOrRelayDies) {
  for (const bool is_relay_lost : {false, true}) {
    TestNetwork network(4, 40);
    std::vector<NodeId> node_ids = list_last_cabinet(network);
    const NodeId feeder_id = count_sent_segments(network, node_ids).rbegin()->first;
    ASSERT_THAT(get_route(network, feeder_id).relays, testing::Not(testing::Contains(feeder_id)));
    const NodeId victim_id = is_relay_lost ? "c3-n0" : feeder_id;
    std::erase(node_ids, victim_id);
    network.dead_nodes = {victim_id};
    for (int index = 0; index < 10; ++index) EXPECT_LT(network.measure_delivery(node_ids), 150ms);
    expect_bounded_fan_out(network, node_ids);
  }
}

TEST(RelayTreeTest, UnsubscribesFeedersWhoseViewersHaveLeft) {
  TestNetwork network(4, 40);
  std::vector<NodeId> node_ids = list_last_cabinet(network);
  const std::map<NodeId, int> sent_counts = count_sent_segments(network, node_ids);
  std::erase_if(node_ids, [&](const NodeId& node_id) { return sent_counts.contains(node_id); });
  for (int index = 0; index < 12; ++index) {
    EXPECT_LT(network.measure_delivery(node_ids), 150ms);
    network.run_for(2s);
  }
  network.received_segment_counts.clear();
  network.measure_delivery(node_ids);
  node_ids.emplace_back("c3-n0");  // The first relay.
  for (const auto& [node_id, count] : network.received_segment_counts) {
    EXPECT_THAT(node_ids, testing::Contains(node_id));
  }
}

TEST(RelayTreeTest, CountsAudienceOfLeafOnce) {
  TestNetwork network(4, 12);
  for (int index = 0; index < 3; ++index) network.measure_delivery(list_last_cabinet(network));
  std::uint32_t audience = 0;
  for (const NodeId& node_id : get_members(network.config.membership())) {
    audience += network.get_node(node_id).service.get_audience(kLogId);
  }
  EXPECT_EQ(audience, 12U);
}

TEST(RelayTreeTest, AsksNoReplicaWhileRelayIsOnlySlow) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  const MonotonicTime release_time = network.get_time() + 5s;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    return !source.starts_with("c3") || send.lane != Lane::kBulk ||
           network.get_time() > release_time;
  };
  network.inbound_segment_counts.clear();
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 4s);
  EXPECT_EQ(network.inbound_segment_counts["c3"], 1);
}

TEST(RelayTreeTest, FallsBackToReplicasWhenBothRelaysAreDead) {
  TestNetwork network(4, 3);
  network.save_segments();
  network.dead_nodes = {"c3-n0", "c3-n1"};
  const TimedResponse response = network.get_playlist("c3-n2");
  EXPECT_EQ(response.next_sequence, 1U);
  EXPECT_LT(response.latency, 300ms);
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 20ms);
}

TEST(RelayTreeTest, DefersFallbackToReplicasWhileHandshakesWithRelaysRun) {
  TestNetwork network(4, 3);
  network.save_segments();
  network.dead_nodes = {"c3-n0", "c3-n1"};
  for (const NodeId& relay : network.dead_nodes) {
    network.get_node("c3-n2").context.record_handshake(relay);
  }
  const TimedResponse response = network.get_playlist("c3-n2");
  EXPECT_EQ(response.next_sequence, 1U);
  EXPECT_GT(response.latency, 600ms);
  EXPECT_LT(response.latency, 900ms);
}

// Requests one playlist per 500 ms at c3-n2, whose relays' messages take `delay` longer. Returns
// the number of messages that c3-n2 sends, and how many of them go to replicas.
std::pair<int, int> count_edge_messages(TestNetwork& network, Duration delay, Duration duration) {
  std::pair<int, int> counts;
  network.added_delays = {{"c3-n0", delay}, {"c3-n1", delay}};
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    counts.first += source == "c3-n2" ? 1 : 0;
    counts.second += source == "c3-n2" && send.message.delivery().to_origin() ? 1 : 0;
    return true;
  };
  for (const MonotonicTime end_time = network.get_time() + duration;
       network.get_time() < end_time;) {
    network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
    network.run_for(500ms);
  }
  network.filter = nullptr;
  return counts;
}

// With the shortest timers. Twice those would exceed it.
constexpr Duration kMaxFallbackDuration = 350ms;

// Kills the relays of c3-n2. Returns the time until it serves a new segment.
Duration measure_fallback(TestNetwork& network) {
  network.dead_nodes = {"c3-n0", "c3-n1"};
  return network.measure_delivery({"c3-n2"});
}

TEST(RelayTreeTest, KeepsMessageRateAndAsksNoReplicaWhileRelaysAreCongested) {
  TestNetwork network(4, 3);
  network.save_segments();
  const int healthy_count = count_edge_messages(network, 0s, 10s).first;
  count_edge_messages(network, 1200ms, 10s);
  const auto [total_count, replica_count] = count_edge_messages(network, 1200ms, 10s);
  EXPECT_LE(total_count, healthy_count * 5 / 4);
  EXPECT_EQ(replica_count, 0);

  count_edge_messages(network, 0s, 5s);
  EXPECT_LT(measure_fallback(network), kMaxFallbackDuration);
}

void set_processing_delay(TestNetwork& network, Duration delay) {
  for (const NodeId& node_id : network.get_node_ids()) {
    network.get_node(node_id).context.set_link_source([delay](const NodeId&) {
      return LinkEstimate{.round_trip = 10ms, .processing_delay = delay};
    });
  }
}

TEST(RelayTreeTest, SendsNoMoreMessagesWhileEveryNodeLacksCpuTime) {
  TestNetwork network(12, 3);
  const std::vector<NodeId> node_ids = network.get_node_ids();
  const auto count_messages = [&] {
    network.message_count = 0;
    for (int index = 0; index < 10; ++index) {
      for (const NodeId& node_id : node_ids) network.watch_segment(node_id, 1);
      network.run_for(index % 2 == 0 ? 1200ms : 2800ms);
      network.save_segments();
    }
    return network.message_count;
  };
  network.save_segments();
  count_messages();
  const int healthy_count = count_messages();
  set_processing_delay(network, 400ms);
  network.max_jitter = 700ms;
  EXPECT_LE(count_messages(), healthy_count);
}

TEST(RelayTreeTest, SubscribesToOneSourceUnderLoadAndStillReplacesIt) {
  TestNetwork network(4, 3);
  network.save_segments();
  set_processing_delay(network, 150ms);
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 20ms);
  EXPECT_EQ(network.event_counts["stream_opened"], 2);  // At the edge and its first relay.
  network.dead_nodes = {"c3-n0"};
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 1s);
}

TEST(RelayTreeTest, FallsBackToReplicasWhenCongestedRelaysDie) {
  TestNetwork network(4, 3);
  network.save_segments();
  count_edge_messages(network, 1200ms, 10s);
  network.dead_nodes = {"c3-n0", "c3-n1"};
  count_edge_messages(network, 0s, 7s);
  EXPECT_LT(network.measure_delivery({"c3-n2"}), 20ms);
}

TEST(RelayTreeTest, KeepsRetryTimersAfterOneOutage) {
  TestNetwork network(4, 3);
  network.save_segments();
  count_edge_messages(network, 0s, 1s);
  network.dead_nodes = {"c3-n0", "c3-n1"};
  count_edge_messages(network, 0s, 2s);
  network.dead_nodes.clear();
  count_edge_messages(network, 0s, 1s);
  EXPECT_LT(measure_fallback(network), kMaxFallbackDuration);
}

TEST(RelayTreeTest, FormsNoCycleWhenNodesConsiderEachOtherRelays) {
  TestNetwork network(4, 3);
  network.save_segments();
  for (const char* node_id : {"c3-n0", "c3-n1", "c3-n2"}) suppress_node(network, node_id, node_id);
  EXPECT_EQ(network.get_playlist("c3-n0").next_sequence, 1U);
  EXPECT_EQ(*network.get_segment("c3-n1", 0).body, "body 0");
  network.run_for(20s);
  network.message_count = 0;
  network.run_for(2s);
  EXPECT_EQ(network.message_count, 0);
}

TEST(RelayTreeTest, RootsSecondRelayServesACabinetThatAloneKnowsTheFirstIsSuppressed) {
  TestNetwork network(12, 2);
  network.save_segments();
  const std::vector<NodeId> node_ids = network.get_node_ids();
  const NodeId child_id = *std::ranges::find_if(node_ids, [&](const NodeId& node_id) {
    return node_id.ends_with("-n0") && !get_route(network, node_id).sources.front().is_origin;
  });
  const NodeId parent_id = get_route(network, child_id).sources.front().node_id;
  suppress_node(network, child_id, parent_id);
  const NodeId relay_id = TestNetwork::get_cabinet(parent_id) + "-n1";
  ASSERT_EQ(get_route(network, child_id).sources.front().node_id, relay_id);
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    return source != child_id || send.destination == relay_id;
  };
  EXPECT_EQ(network.get_playlist(child_id).next_sequence, 1U);
}

TEST(RelayTreeTest, CachesOnlyTheSegmentsThatAJoiningPlayerNeedsWhileViewersAreLive) {
  TestNetwork network(4, 1);
  const DeliveryService& service = network.get_node("c3-n0").service;
  network.measure_delivery({"c3-n0"});
  const std::uint64_t segment_size = service.get_cache_size_bytes();
  for (int index = 0; index < 8; ++index) network.measure_delivery({"c3-n0"});
  EXPECT_GT(service.get_cache_size_bytes(), 3 * segment_size);
  EXPECT_LT(service.get_cache_size_bytes(), 6 * segment_size);
}

TEST(RelayTreeTest, ReleasesSubscriptionsAndCacheAfterDemandEnds) {
  TestNetwork network(12, 7);
  network.measure_delivery(network.get_node_ids());
  EXPECT_GT(network.get_node("c5-n2").service.get_cache_size_bytes(), 0U);
  network.run_for(12s);
  network.message_count = 0;
  network.save_segments();
  network.run_for(2s);
  EXPECT_EQ(network.message_count, 0);
  EXPECT_GE(network.event_counts["stream_opened"], 36);
  EXPECT_EQ(network.event_counts["stream_closed"], network.event_counts["stream_opened"]);
  for (const NodeId& node_id : network.get_node_ids()) {
    EXPECT_EQ(network.get_node(node_id).service.get_cache_size_bytes(), 0U);
    EXPECT_EQ(network.get_node(node_id).context.get_wakeup_time(), MonotonicTime::max());
  }
}

}  // namespace
}  // namespace vmesh::delivery

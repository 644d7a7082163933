#include <gmock/gmock.h>

#include "delivery/test_network.h"
#include "log/segment_history.h"

namespace vmesh::delivery {
namespace {

using testing::HasSubstr;

bool drop_publications(const NodeId& /*source*/, const SendMessage& send) {
  return !send.message.delivery().has_notice() && !send.message.delivery().has_push();
}

bool drop_barrier_requests(const NodeId& /*source*/, const SendMessage& send) {
  return !send.message.delivery().has_barrier_request();
}

TEST(ReadBarrierTest, ListsNewestSegmentWhenNoticesAreLost) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  network.filter = drop_publications;
  network.lagging_replicas = {"c0-n0"};
  network.save_segments();
  EXPECT_EQ(network.get_playlist("c3-n2").next_sequence, 2U);
}

TEST(ReadBarrierTest, Answers503WhenStaleNodeCannotReachQuorum) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c0-n2"});
  network.isolated_cabinets = {"c0"};
  network.lagging_replicas = {"c0-n0"};
  network.save_segments();
  const TimedResponse response = network.get_playlist("c0-n2");
  EXPECT_EQ(response.status, 503);
  EXPECT_EQ(response.retry_after_s, 1);
  EXPECT_LT(response.latency, 2500ms);
  EXPECT_EQ(network.get_segment("c0-n2", 1).status, 503);
}

TEST(ReadBarrierTest, IgnoresBarrierThatStartedBeforeRequest) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  network.filter = drop_publications;
  const RequestId first = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
  network.run_for(8ms);  // The replicas' replies are in flight.
  network.save_segments();
  EXPECT_EQ(network.get_playlist("c3-n2").next_sequence, 2U);
  EXPECT_EQ(network.wait_for_response(first).next_sequence, 1U);
}

TEST(ReadBarrierTest, BlockedReloadIsNotAnsweredByADelayedNotice) {
  TestNetwork network(4, 1);
  network.measure_delivery({"c3-n0"});
  for (const NodeId& replica : network.config.membership().replicas()) {
    network.added_delays[replica] = 400ms;
  }
  network.save_segments();
  network.run_for(200ms);
  network.save_segments();
  EXPECT_EQ(network.get_playlist("c3-n0", 1).next_sequence, 3U);
}

TEST(ReadBarrierTest, BlockedReloadIsConfirmedWhileItWaits) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  const RequestId reload = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, 1);
  network.run_for(1s);
  network.filter = drop_barrier_requests;
  network.save_segments();
  EXPECT_LT(network.wait_for_response(reload).latency, 1020ms);
}

TEST(ReadBarrierTest, BlockedReloadRepeatsALostBarrierOnceItsSegmentIsListed) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  network.filter = drop_barrier_requests;
  const RequestId reload = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, 1);
  network.run_for(3s);
  network.filter = nullptr;
  network.save_segments();
  const TimedResponse response = network.wait_for_response(reload);
  EXPECT_EQ(response.next_sequence, 2U);
  EXPECT_LT(response.latency, 3050ms);
}

TEST(ReadBarrierTest, StartOfRewindDoesNotGoBackwardsAtAnotherQuorum) {
  for (const bool is_ended : {false, true}) {
    TestNetwork network(4, 3);
    network.save_segments();
    log::append_to_history(*network.live_edge.mutable_history(), network.live_edge.window(0));
    network.save_segments(6);  // Segment 0 leaves the window.
    network.live_edge.mutable_broadcast()->set_ended(is_ended);
    network.commit_live_edge();
    network.query = kRewindParameter;
    EXPECT_THAT(*network.get_playlist("c0-n2").body, HasSubstr("MEDIA-SEQUENCE:0\n"));
    network.get_node("c0-n0").replica.listing_floor = 1;
    EXPECT_THAT(*network.get_playlist("c0-n2").body, HasSubstr("MEDIA-SEQUENCE:1\n"));
    network.isolated_cabinets = {"c0"};
    EXPECT_THAT(*network.get_playlist("c3-n2").body, HasSubstr("MEDIA-SEQUENCE:1\n"));
  }
}

TEST(ReadBarrierTest, CountsNoReplyUnderOtherMembershipNumber) {
  TestNetwork network(4, 3);
  network.filter = [](const NodeId& source, SendMessage& send) {
    if (source != "c0-n0") send.message.set_membership_number(2);
    return true;
  };
  EXPECT_EQ(network.get_playlist("c3-n2").status, 503);
}

TEST(ReadBarrierTest, CountsNoReplyOfSupersededIncarnation) {
  TestNetwork network(4, 1);
  const auto set_known_incarnation = [&](const NodeId& node_id, std::uint64_t incarnation) {
    (*network.get_node(node_id).replica.incarnations.mutable_by_node())["c0-n0"] = incarnation;
  };
  set_known_incarnation("c0-n0", 1);
  set_known_incarnation("c1-n0", 2);
  network.dead_nodes = {"c2-n0"};
  EXPECT_EQ(network.get_playlist("c3-n0").status, 503);
  set_known_incarnation("c0-n0", 2);
  EXPECT_EQ(network.get_playlist("c3-n0").status, 200);
}

TEST(ReadBarrierTest, RequiresBothMajoritiesInJointPhase) {
  TestNetwork network(5, 1);
  for (const char* node_id : {"c0-n0", "c1-n0", "c3-n0"}) {
    network.config.mutable_membership()->add_next_replicas(node_id);
  }
  network.update_config();
  network.dead_nodes = {"c1-n0"};
  EXPECT_EQ(network.get_playlist("c4-n0").status, 503);
  network.get_node("c3-n0").replica.active = true;
  EXPECT_EQ(network.get_playlist("c4-n0").status, 200);
}

TEST(ReadBarrierTest, SharesBarriersAmongConcurrentRequests) {
  TestNetwork network(4, 3);
  network.save_segments();
  int barrier_count = 0;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == "c3-n2" && send.destination == "c3-n0") {
      barrier_count += static_cast<int>(send.message.delivery().has_barrier_request());
    }
    return true;
  };
  RequestId request_id = 0;
  for (int index = 0; index < 1000; ++index) {
    request_id = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
    network.run_for(1ms);
  }
  EXPECT_LT(network.wait_for_response(request_id).latency, 80ms);
  EXPECT_LE(barrier_count, 52);
}

// Counts the barrier requests of each node from now on.
void count_barriers(TestNetwork& network, std::map<NodeId, int>& counts) {
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    if (send.message.delivery().has_barrier_request()) ++counts[source];
    return true;
  };
}

TEST(ReadBarrierTest, AsksOneParentAndTwoReplicasOnceForTheBlockedReloadsOfACabinet) {
  TestNetwork network(4, 5);
  const std::vector<NodeId> node_ids = {"c3-n0", "c3-n2", "c3-n3", "c3-n4"};
  network.save_segments();
  network.measure_delivery(node_ids);
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  EXPECT_LT(network.measure_delivery(node_ids), 10ms);
  using testing::Pair;
  EXPECT_THAT(counts, testing::ElementsAre(Pair("c3-n0", 2), Pair("c3-n2", 1), Pair("c3-n3", 1),
                                           Pair("c3-n4", 1)));
}

TEST(ReadBarrierTest, BlockedReloadDoesNotWaitForItsDeferredBarrier) {
  TestNetwork network(4, 3);
  network.save_segments();
  network.measure_delivery({"c3-n2"});
  const RequestId reload = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, 2);
  network.save_segments();
  EXPECT_LT(network.wait_for_response(reload).latency, 30ms);
}

TEST(ReadBarrierTest, BlockedReloadIsConfirmedBeforeAShortSegmentAtEveryDepth) {
  TestNetwork network(12, 3);
  const std::vector<NodeId> node_ids = network.get_node_ids();
  network.save_segments();
  network.measure_delivery(node_ids);
  std::vector<RequestId> reloads;
  reloads.reserve(node_ids.size());
  for (const NodeId& node_id : node_ids) {
    reloads.push_back(network.start_request(node_id, ViewerRequest::Kind::kPlaylist, 2));
  }
  network.run_for(300ms);
  network.filter = drop_barrier_requests;
  network.save_segments();
  for (const RequestId reload : reloads) {
    EXPECT_LT(network.wait_for_response(reload).latency, 320ms);
  }
}

TEST(ReadBarrierTest, SendsOnlyTheBarriersOfPlayingViewersWithoutRedundancy) {
  for (const bool is_playing : {false, true}) {
    TestNetwork network(4, 3);
    network.save_segments();
    network.get_playlist("c3-n2");
    network.run_for(100ms);
    network.is_playing = is_playing;
    std::vector<Urgency> urgencies;
    network.filter = [&](const NodeId& /*source*/, const SendMessage& send) {
      urgencies.push_back(send.urgency);
      return true;
    };
    EXPECT_EQ(network.get_playlist("c3-n2").status, 200);
    // A request and a reply between the edge and its relay, and between that and two replicas.
    EXPECT_EQ(urgencies, std::vector(6, is_playing ? Urgency::kAhead : Urgency::kAwaited));
  }
}

TEST(ReadBarrierTest, RepeatsALostRoutineBarrierWithRedundancy) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  network.is_playing = true;
  network.filter = [](const NodeId& /*source*/, const SendMessage& send) {
    return send.urgency == Urgency::kAwaited;
  };
  const TimedResponse response = network.get_playlist("c3-n2");
  EXPECT_EQ(response.status, 200);
  EXPECT_LT(response.latency, 200ms);
}

TEST(ReadBarrierTest, SteadyFlowOfFirstPlaylistsNeedsNoRedundancy) {
  TestNetwork network(4, 3);
  network.measure_delivery({"c3-n2"});
  std::vector<bool> are_routine;
  network.filter = [&](const NodeId& source, const SendMessage& send) {
    const pb::DeliveryMessage& body = send.message.delivery();
    if (source == "c3-n2" && body.has_barrier_request()) {
      are_routine.push_back(body.barrier_request().is_routine());
    }
    return true;
  };
  for (const Duration interval : {500ms, 100ms, 100ms, 100ms, 100ms, 100ms, 500ms}) {
    network.run_for(interval);
    EXPECT_EQ(network.get_playlist("c3-n2").status, 200);
  }
  EXPECT_THAT(are_routine, testing::ElementsAre(false, false, false, false, true, true, false));
}

TEST(ReadBarrierTest, JoinNeedsNoBarrierOnlyJustAfterOneOfARunningLadder) {
  TestNetwork network(3, 1);
  const auto save_ladder = [&] {
    network.save_segments();
    network.save_ladder({kSourceLog, kLogId.number + 1});
    network.run_for(100ms);
  };
  int barrier_count = 0;
  network.filter = [&](const NodeId& /*source*/, const SendMessage& send) {
    barrier_count += static_cast<int>(send.message.delivery().has_barrier_request());
    return true;
  };
  const auto count_join_barriers = [&](Duration confirmation_age) {
    for (const NodeId& node_id : network.get_node_ids()) {
      for (const char* name : {"source", "720p", "360p"}) network.get_playlist(node_id, {}, name);
    }
    network.run_for(confirmation_age);
    barrier_count = 0;
    EXPECT_EQ(network.join_channel("c0-n0").status, 200);
    return barrier_count;
  };
  save_ladder();
  count_join_barriers(0ms);
  save_ladder();
  EXPECT_EQ(count_join_barriers(0ms), 0);
  EXPECT_GT(count_join_barriers(300ms), 0);
  network.run_for(2s);
  EXPECT_GT(count_join_barriers(0ms), 0) << "a segment is overdue";
  network.live_edge.mutable_broadcast()->set_ended(true);
  save_ladder();
  EXPECT_GT(count_join_barriers(0ms), 0) << "the broadcast has ended";
}

TEST(ReadBarrierTest, RenditionsShareABarrier) {
  TestNetwork network(4, 3);
  network.save_segments();
  for (const char* name : {"source", "720p", "360p"}) network.get_playlist("c3-n2", {}, name);
  network.run_for(100ms);
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  for (const char* name : {"720p", "source", "360p", "720p"}) {
    network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, {}, name);
  }
  network.run_for(1s);
  EXPECT_EQ(counts["c3-n2"], 2);  // That of the first request had started before the others.
}

TEST(ReadBarrierTest, BatchOfRoutinePollsSharesOneBarrier) {
  TestNetwork network(4, 3);
  network.save_segments();
  for (const char* name : {"source", "720p", "360p"}) network.get_playlist("c3-n2", {}, name);
  network.run_for(100ms);
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  network.is_playing = true;
  for (const char* name : {"720p", "source", "360p"}) {
    network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, {}, name);
  }
  network.run_for(1s);
  EXPECT_EQ(counts["c3-n2"], 1);
}

TEST(ReadBarrierTest, SpacesBarriersWhileTheUplinkIsCongested) {
  TestNetwork network(4, 3);
  network.save_segments();
  network.get_node("c3-n2").context.set_link_source(
      [](const NodeId&) { return LinkEstimate{.round_trip = 2ms, .congestion_delay = 600ms}; });
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  RequestId request_id = 0;
  for (int index = 0; index < 300; ++index) {
    request_id = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
    network.run_for(10ms);
  }
  EXPECT_LE(counts["c3-n2"], 12);
  EXPECT_EQ(network.wait_for_response(request_id).status, 200);
}

TEST(ReadBarrierTest, SendsFewerBarriersBehindAQueueThatNoLinkOfTheEdgeShows) {
  TestNetwork network(4, 3);
  network.save_segments();
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  const auto poll_edge = [&] {
    RequestId request_id = 0;
    for (int index = 0; index < 1000; ++index) {
      if (index == 500) counts.clear();
      request_id = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
      network.run_for(10ms);
    }
    std::map<NodeId, int> result = counts;
    EXPECT_EQ(network.wait_for_response(request_id).status, 200);
    return result;
  };
  std::map<NodeId, int> healthy_counts = poll_edge();
  for (const NodeId& replica : network.config.membership().replicas()) {
    network.added_delays[replica] = 600ms;
  }
  std::map<NodeId, int> slow_counts = poll_edge();
  for (const char* node_id : {"c3-n2", "c3-n0"}) {
    EXPECT_LT(slow_counts[node_id], healthy_counts[node_id] / 2) << node_id;
  }
  EXPECT_EQ(slow_counts["c3-n1"], 0);
}

TEST(ReadBarrierTest, StalledRenditionDelaysNeitherAnotherNorAJoin) {
  TestNetwork network(4, 3);
  network.save_segments();
  for (const NodeId& replica : network.config.membership().replicas()) {
    network.get_node(replica).replica.stalled_log_number = kLogId.number + 1;
  }
  EXPECT_LT(network.join_channel("c3-n2").latency, 30ms);
  const RequestId stalled =
      network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist, {}, "360p");
  for (int index = 0; index < 10; ++index) {
    EXPECT_LT(network.get_playlist("c3-n2").latency, 60ms);
    network.run_for(70ms);
  }
  EXPECT_EQ(network.wait_for_response(stalled).status, 503);
}

TEST(ReadBarrierTest, LimitsBarriersOfSteadyPollingToTenPerSecond) {
  TestNetwork network(4, 3);
  network.save_segments();
  std::map<NodeId, int> counts;
  count_barriers(network, counts);
  RequestId request_id = 0;
  for (int index = 0; index < 500; ++index) {
    if (index == 300) counts.clear();
    request_id = network.start_request("c3-n2", ViewerRequest::Kind::kPlaylist);
    network.run_for(10ms);
  }
  EXPECT_LE(counts["c3-n2"], 21);
  EXPECT_LT(network.wait_for_response(request_id).latency, 140ms);
}

TEST(ReadBarrierTest, NeverListsLessThanWasSavedUnderLossAndReordering) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    TestNetwork network(10, 3, seed);
    network.loss_probability = 0.1;
    network.max_jitter = 60ms;
    const std::vector<NodeId> node_ids = network.get_node_ids();
    std::mt19937_64 random(seed);
    int served_count = 0;
    for (int index = 0; index < 40; ++index) {
      network.lagging_replicas = {network.config.membership().replicas(random() % 3)};
      network.save_segments();
      const NodeId& node_id = node_ids[random() % node_ids.size()];
      const TimedResponse playlist = network.get_playlist(node_id);
      if (playlist.status == 503) continue;
      ASSERT_EQ(playlist.next_sequence, network.live_edge.next_sequence());
      const TimedResponse segment = network.get_segment(node_id, playlist.next_sequence - 1);
      if (segment.status == 503) continue;
      ASSERT_EQ(*segment.body, TestNetwork::create_body(playlist.next_sequence - 1));
      ++served_count;
    }
    EXPECT_GE(served_count, 38);
  }
}

}  // namespace
}  // namespace vmesh::delivery

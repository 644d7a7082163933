#include <gmock/gmock.h>

#include <sstream>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kEdge = "c3-n2";

// Returns the host at `position`, which is the start of "http://" in the body.
NodeId get_host(const TimedResponse& response, std::size_t position) {
  const std::string rest = response.body->substr(position + std::string_view("http://").size());
  return rest.substr(0, rest.find(':'));
}

NodeId get_target(const TimedResponse& response) {
  return get_host(response, response.body->find("\nhttp://") + 1);
}

NodeId get_backup(const TimedResponse& response) {
  return get_host(response, response.body->rfind("http://"));
}

class JoinFixture : public testing::Test {
 protected:
  explicit JoinFixture(bool has_region_per_cabinet)
      : network(4, 3, 1, [=](pb::NodeInfo& node) {
          if (has_region_per_cabinet) node.set_region(node.cabinet());
        }) {}

  void set_utilization(double utilization, const std::string& prefix = "") {
    for (const NodeId& node_id : network.get_node_ids()) {
      if (!node_id.starts_with(prefix)) continue;
      network.egress_bps[node_id] = utilization * TestNetwork::kUplinkBps;
    }
  }

  TestNetwork network;
};

// The first member for a join at kEdge is c3-n0.
class CabinetRegionJoinTest : public JoinFixture {
 protected:
  CabinetRegionJoinTest() : JoinFixture(/*has_region_per_cabinet=*/true) {}
};

class JoinRouterTest : public testing::WithParamInterface<bool>, public JoinFixture {
 protected:
  JoinRouterTest() : JoinFixture(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(RegionPerCabinet, JoinRouterTest, testing::Bool());

TEST_F(CabinetRegionJoinTest, PacksColdChannelOnRelayWithBackupInOtherCabinet) {
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_THAT(
      *response.body,
      HasSubstr("BANDWIDTH=3000000\nhttp://c3-n0:8080/live/final/720p/playlist.m3u8?admitted="));
  EXPECT_NE(TestNetwork::get_cabinet(get_backup(response)), "c3");
}

TEST_F(CabinetRegionJoinTest, NamesTheAdmittingNodeOnlyInItsOwnUrls) {
  std::istringstream lines(*network.join_channel(kEdge).body);
  int url_count = 0;
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("http://")) continue;
    ++url_count;
    EXPECT_EQ(line.ends_with("&node=c3-n0"), line.starts_with("http://c3-n0:")) << line;
  }
  EXPECT_GT(url_count, 1);
}

TEST_F(CabinetRegionJoinTest, MakesBackupTheSteeringServer) {
  const TimedResponse response = network.join_channel(kEdge);
  const NodeId backup = get_backup(response);
  EXPECT_THAT(*response.body, HasSubstr("SERVER-URI=\"http://" + backup +
                                        ":8080/live/final/steering.json?listed=c3-n0." + backup +
                                        "\",PATHWAY-ID=\"c3-n0\"\n"));
}

TEST_F(CabinetRegionJoinTest, UrlsUseThePublicHost) {
  for (const NodeId& node_id : network.get_node_ids()) {
    Directory& directory = network.get_node(node_id).context.get_directory();
    pb::NodeInfo relay = *directory.find_node("c3-n0");
    relay.set_public_host("relay.example.com");
    relay.set_version(relay.version() + 1);
    directory.update_node(relay);
  }
  EXPECT_EQ(get_target(network.join_channel(kEdge)), "relay.example.com");
}

TEST_P(JoinRouterTest, ReplicasLearnTheAudienceOnceThroughTheRelayTree) {
  const auto get_audience = [&] {
    std::uint32_t audience = 0;
    for (const NodeId& replica : network.config.membership().replicas()) {
      audience += network.get_node(replica).service.get_audience(kLogId);
    }
    return audience;
  };
  network.save_segments();
  const auto watch_segments = [&](int viewer_count) {
    for (int index = 0; index < 7; ++index) {
      network.save_segments();
      const Sequence sequence = network.get_playlist(kEdge).next_sequence - 1;
      for (int viewer = 0; viewer < viewer_count; ++viewer) network.get_segment(kEdge, sequence);
      network.get_playlist("c1-n2");  // A viewer that awaits a segment counts too.
      network.run_for(2s);
    }
  };
  watch_segments(20);
  EXPECT_EQ(get_audience(), 21U);
  watch_segments(4);
  EXPECT_EQ(get_audience(), 5U);
  network.run_for(20s);
  EXPECT_EQ(get_audience(), 0U);
}

TEST_P(JoinRouterTest, ViewerWhoAsksEachNodeOnceDoesNotCountAtEach) {
  network.save_segments();
  for (const NodeId& node_id : network.get_node_ids()) {
    network.get_segment(node_id, network.get_playlist(node_id).next_sequence - 1);
    network.run_for(700ms);
    // A replica counts a subscription without a reported audience as one viewer.
    for (const NodeId& replica : network.config.membership().replicas()) {
      EXPECT_LE(network.get_node(replica).service.get_audience(kLogId), 1U);
    }
  }
}

TEST(JoinOrderTest, OmitsTranscodedRenditionsAboveAPausedOne) {
  TestNetwork network(4, 3);
  // The ladder of a known id cannot change.
  network.config.set_id(kLogId.channel_id + 2);
  network.config.set_deleted(true);
  network.update_config();
  network.config.set_id(kLogId.channel_id);
  network.config.set_deleted(false);
  for (const char* name : {"240p", "144p"}) network.config.add_renditions()->set_name(name);
  network.update_config();
  for (const NodeId& replica : network.config.membership().replicas()) {
    network.get_node(replica).replica.paused_log_number = kLogId.number + 2;  // 240p.
  }
  const TimedResponse response = network.join_channel(kEdge);
  for (const char* name : {"/source/", "/144p/"}) EXPECT_THAT(*response.body, HasSubstr(name));
  for (const char* name : {"/720p/", "/360p/", "/240p/"}) {
    EXPECT_THAT(*response.body, Not(HasSubstr(name)));
  }
}

TEST(JoinRaidTest, ServesHotChannelAtEntryNode) {
  TestNetwork network(4, 3, 1, [](pb::NodeInfo& node) { node.set_uplink_bps(10'000'000'000); });
  for (int index = 0; index < 30; ++index) network.join_channel(kEdge);
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_EQ(get_target(response), kEdge);
  EXPECT_LT(response.latency, 60ms);  // One read barrier.
}

TEST_F(CabinetRegionJoinTest, PacksJoinsAgainSoonAfterSurge) {
  for (int index = 0; index < 200; ++index)
    network.start_request(kEdge, ViewerRequest::Kind::kJoin);
  network.run_for(20s);
  // The router learns from the members' replies that they have no viewers.
  for (int index = 0; index < 8; ++index) {
    network.join_channel(kEdge);
    network.run_for(3s);
  }
  EXPECT_EQ(get_target(network.join_channel(kEdge)), "c3-n0");
}

TEST_F(CabinetRegionJoinTest, SubscribesToNothing) {
  network.save_segments();
  EXPECT_EQ(network.join_channel(kEdge).status, 200);
  network.run_for(10s);
  EXPECT_EQ(network.event_counts["stream_opened"], 0);
  // The request, the admission and the variants, and a barrier at two replicas.
  EXPECT_EQ(network.message_count, 7);
}

TEST_F(CabinetRegionJoinTest, LeavesARelayThatAdmitsButReachesNoReplica) {
  network.filter = [](const NodeId& source, const SendMessage& send) {
    return source != "c3-n0" || !send.message.delivery().to_origin();
  };
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_EQ(get_target(response), "c3-n1");
  EXPECT_LT(response.latency, 600ms);
  EXPECT_EQ(get_target(network.join_channel(kEdge)), "c3-n1");
}

TEST_F(CabinetRegionJoinTest, SkipsDeadRelay) {
  network.dead_nodes = {"c3-n0"};
  EXPECT_EQ(get_target(network.join_channel(kEdge)), "c3-n1");
}

TEST_F(CabinetRegionJoinTest, WaitsForRelayWhoseLinkIsSlow) {
  network.added_delays = {{"c3-n0", 200ms}};
  EXPECT_EQ(get_target(network.join_channel(kEdge)), "c3-n0");
}

TEST_P(JoinRouterTest, AnswersWithinOneSecondWhenEveryLinkIsSlow) {
  for (const NodeId& node_id : network.get_node_ids()) {
    if (node_id != kEdge) network.added_delays[node_id] = 2s;
  }
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_THAT(*response.body, HasSubstr(R"("unavailable")"));
  EXPECT_LT(response.latency, 1s);
}

TEST_P(JoinRouterTest, AnswersWhenEveryOtherNodeIsDead) {
  for (const NodeId& node_id : network.get_node_ids()) network.dead_nodes.insert(node_id);
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_THAT(*response.body, HasSubstr(R"("unavailable")"));
  EXPECT_LT(response.latency, 1s);
}

TEST_P(JoinRouterTest, IsolatedStoppingNodeDoesNotReportOverload) {
  for (const NodeId& node_id : network.get_node_ids()) network.dead_nodes.insert(node_id);
  network.get_node(kEdge).context.begin_stop();
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(*response.body, testing::HasSubstr(R"("unavailable")"));
}

TEST_P(JoinRouterTest, StoppingCabinetFindsTargetWhileAnotherIsSilent) {
  for (const char* node_id : {"c3-n0", "c3-n1", "c3-n2"})
    network.get_node(node_id).context.begin_stop();
  network.isolated_cabinets = {"c1"};
  for (int index = 0; index < 60; ++index) {
    EXPECT_EQ(network.join_channel(kEdge).status, 200);
    network.run_for(250ms);
  }
}

TEST_P(JoinRouterTest, DrainedNodeRedirectsOnlyOnceOtherNodesCanKnowOfTheDrain) {
  network.save_segments();
  network.run_for(1s);
  Directory& directory = network.get_node(kEdge).context.get_directory();
  pb::NodeInfo info = *directory.find_node(kEdge);
  info.set_lifecycle(pb::LIFECYCLE_DRAINED);
  info.set_version(info.version() + 1);
  directory.update_node(info);
  network.run_for(1s);
  EXPECT_EQ(network.get_playlist(kEdge).status, 200);
  network.run_for(500ms);
  EXPECT_EQ(network.get_playlist(kEdge).status, 307);
}

TEST_P(JoinRouterTest, OffersSuppressedBackupIfNoOtherExists) {
  network.update_nodes([](pb::NodeInfo& node) { node.set_suppressed(node.cabinet() != "c3"); });
  EXPECT_THAT(get_backup(network.join_channel(kEdge)), testing::MatchesRegex("c[0-2]-n."));
}

TEST_F(CabinetRegionJoinTest, SpillsToOtherCabinetWhenOwnIsFull) {
  set_utilization(0.8, "c3");
  network.run_for(4s);
  network.join_channel(kEdge);  // The router then probes another cabinet.
  network.run_for(100ms);
  const TimedResponse response = network.join_channel(kEdge);
  EXPECT_NE(TestNetwork::get_cabinet(get_target(response)), "c3");
  EXPECT_EQ(TestNetwork::get_cabinet(get_backup(response)), "c3");
}

TEST_P(JoinRouterTest, PrefersLessLoadedNodeWhenAllAreBusy) {
  set_utilization(0.72);
  set_utilization(0.88, kEdge);
  network.run_for(4s);
  for (int index = 0; index < 10; ++index) {
    EXPECT_NE(get_target(network.join_channel(kEdge)), kEdge);
    network.run_for(1s);
  }
}

TEST_F(CabinetRegionJoinTest, BoundsEachNodeInBurstThatMeterHasNotSeen) {
  std::vector<RequestId> requests(3000);
  for (RequestId& request_id : requests) {
    request_id = network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
    if (request_id % 10 == 0) network.run_for(1ms);
  }
  std::map<NodeId, int> viewer_counts;
  for (const RequestId request_id : requests) {
    const TimedResponse response = network.wait_for_response(request_id);
    if (response.status == 200) ++viewer_counts[get_target(response)];
  }
  EXPECT_EQ(viewer_counts.size(), 12U);
  for (const auto& [node_id, count] : viewer_counts) {
    EXPECT_LE(count * 3'000'000ULL, TestNetwork::kUplinkBps) << node_id;
  }
}

TEST_P(JoinRouterTest, BoundsEachNodeAndTheRequestsOfAnInstantBurst) {
  constexpr int kJoinCount = 3000;
  int request_count = 0;
  network.filter = [&](const NodeId& /*source*/, const SendMessage& send) {
    request_count += static_cast<int>(send.message.delivery().has_admit_request());
    return true;
  };
  std::vector<RequestId> requests(kJoinCount);
  for (RequestId& request_id : requests) {
    request_id = network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
  }
  std::map<NodeId, int> viewer_counts;
  for (const RequestId request_id : requests) {
    const TimedResponse response = network.wait_for_response(request_id);
    if (response.status == 200) ++viewer_counts[get_target(response)];
  }
  EXPECT_GE(viewer_counts.size(), 3U);
  for (const auto& [node_id, count] : viewer_counts) {
    EXPECT_LE(count * 3'000'000ULL, TestNetwork::kUplinkBps) << node_id;
  }
  EXPECT_LE(request_count, 3 * kJoinCount);
}

TEST_P(JoinRouterTest, AdmitsOnlyViewersWhoseFirstSegmentsTakeAboutTwoSeconds) {
  std::vector<RequestId> requests(100);
  for (RequestId& request_id : requests) {
    request_id = network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
  }
  const auto admitted_count = std::ranges::count_if(requests, [&](RequestId request_id) {
    const TimedResponse response = network.wait_for_response(request_id);
    return response.status == 200 && get_target(response) == kEdge;
  });
  // The uplink alone would admit about 20.
  EXPECT_THAT(admitted_count, testing::AllOf(testing::Ge(5), testing::Le(12)));
}

TEST_F(CabinetRegionJoinTest, AvoidsBackupInCabinetWhoseHeartbeatsHaveJustStopped) {
  const auto count_backups_in_c1 = [&] {
    int count = 0;
    for (int index = 0; index < 20; ++index) {
      count += static_cast<int>(get_backup(network.join_channel(kEdge)).starts_with("c1"));
      network.run_for(250ms);
    }
    return count;
  };
  network.get_node(kEdge).service.handle_heartbeat("c1-n0", network.get_time(), false);
  network.run_for(300ms);
  EXPECT_EQ(count_backups_in_c1(), 0);
  network.run_for(3s);
  EXPECT_GT(count_backups_in_c1(), 0);

  network.get_node(kEdge).service.handle_heartbeat("c1-n0", network.get_time(), false);
  network.get_node(kEdge).service.handle_heartbeat("c1-n0", network.get_time(), true);
  network.run_for(300ms);
  EXPECT_GT(count_backups_in_c1(), 0);
}

TEST_P(JoinRouterTest, RefusesNothingBelowSeventyPercent) {
  network.save_segments(20);
  set_utilization(0.69);
  for (int index = 0; index < 30; ++index) {
    EXPECT_THAT(*network.join_channel(kEdge).body, HasSubstr("/source/"));
    EXPECT_EQ(network.get_segment(kEdge, 0).status, 200);
    network.run_for(500ms);
  }
}

TEST_P(JoinRouterTest, ShedsNothingForTheRefillOfBuffersAfterAFailover) {
  network.save_segments(20);
  set_utilization(0.69);
  network.run_for(10s);
  set_utilization(1);
  network.queue_delay = 3500ms;
  network.run_for(3s);
  EXPECT_THAT(*network.join_channel(kEdge).body, HasSubstr("/source/"));
  for (const Sequence sequence : {0, 1})
    EXPECT_EQ(network.get_segment(kEdge, sequence).status, 200);
}

TEST_P(JoinRouterTest, WithdrawsARenditionWhenTheQueueNeverDrains) {
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 200);
  set_utilization(0.82);
  network.run_for(10s);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 200);
  network.queue_delay = 1s;
  network.backlog_share = 1;
  network.run_for(10s);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 503);
}

TEST_P(JoinRouterTest, RefusesJoinsAndWithdrawsOnlyForViewersWhenServerThreadsBind) {
  set_utilization(0.3);
  network.server_utilization = 0.69;
  network.run_for(10s);
  EXPECT_EQ(network.join_channel(kEdge).status, 200);
  network.server_utilization = 0.88;
  network.queue_delay = 1900ms;
  network.run_for(20s);
  EXPECT_EQ(network.join_channel(kEdge).status, 503);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 200);
  network.server_utilization = 1;
  network.run_for(6s);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 200);  // Viewers may yet step down.
  network.queue_delay = 2s;
  network.run_for(7s);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 503);
}

TEST_P(JoinRouterTest, AdmitsViewersOnBusyServerThreadsUntilTheyCannotStepDown) {
  network.save_segments(20);
  network.server_utilization = 0.88;
  const auto join_beside_viewers = [&](const char* rendition) {
    network.run_for(10s);
    for (const NodeId& node_id : network.get_node_ids()) {
      for (int index = 0; index < 10; ++index) network.get_segment(node_id, 19, rendition);
    }
    return network.join_channel(kEdge).status;
  };
  EXPECT_EQ(join_beside_viewers("720p"), 200);
  EXPECT_EQ(join_beside_viewers("360p"), 503);
}

TEST_P(JoinRouterTest, DeflectsViewersOnlyWhileSaturatedWithNothingLeftToWithdraw) {
  const OverloadManager& overload = network.get_node(kEdge).service.get_overload_manager();
  network.join_channel(kEdge);
  network.queue_delay = 4s;
  network.run_for(1s);
  EXPECT_FALSE(overload.get_status().deflects_viewers);
  set_utilization(0.95);
  network.run_for(20s);
  EXPECT_TRUE(overload.get_status().deflects_viewers);
  network.queue_delay = 1s;
  network.run_for(2s);
  EXPECT_FALSE(overload.get_status().deflects_viewers);
}

TEST_P(JoinRouterTest, SendsAdmittedViewerToLessLoadedNodeWhenAllAreBusy) {
  const std::string playlist = *network.join_channel(kEdge).body;
  const std::size_t token_index = playlist.rfind('?') + 1;
  network.query = playlist.substr(token_index, playlist.size() - token_index - 1);
  set_utilization(0.72);
  set_utilization(1, kEdge);
  network.run_for(4s);
  for (int index = 0; index < 10; ++index) {
    EXPECT_NE(get_target(network.join_channel(kEdge)), kEdge);
    network.run_for(1s);
  }
}

TEST_P(JoinRouterTest, LengthensRetryAfterWithTheNumberOfWaitingViewers) {
  network.queue_delay = 4s;
  network.run_for(1s);
  EXPECT_LE(network.join_channel(kEdge).retry_after_s, 3);
  for (int index = 0; index < 7000; ++index) {
    network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
  }
  EXPECT_GE(network.join_channel(kEdge).retry_after_s, 10);
  network.run_for(12s);
  EXPECT_LE(network.join_channel(kEdge).retry_after_s, 3);
}

TEST_P(JoinRouterTest, AdmitsOnlyAViewerWithTheTokenWhileTheQueueIsLong) {
  const std::string playlist = *network.join_channel(kEdge).body;
  const std::size_t token_index = playlist.rfind('?') + 1;
  const std::string token = playlist.substr(token_index, playlist.size() - token_index - 1);
  network.queue_delay = 4s;
  network.run_for(1s);
  for (const std::string& query : {std::string(), token + "0", "x" + token}) {
    network.query = query;
    const TimedResponse refusal = network.join_channel("c1-n2");
    EXPECT_EQ(refusal.status, 503) << query;
    EXPECT_GE(refusal.latency, 500ms);
    EXPECT_LT(refusal.latency, 1s);
  }
  network.query = "player=1&" + token;
  EXPECT_EQ(network.join_channel("c1-n2").status, 200);
}

TEST_P(JoinRouterTest, TakesJoinsThatFetchNothingForNoDemand) {
  network.save_segments(20);
  set_utilization(0.6);
  network.run_for(10s);
  for (int step = 0; step < 100; ++step) {
    for (int index = 0; index < 50; ++index) {
      network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
    }
    if (step >= 70) {
      EXPECT_EQ(network.join_channel(kEdge).status, 200) << step;
    }
    network.run_for(100ms);
  }
  EXPECT_EQ(network.event_counts["bandwidth_shedding_changed"], 0);
}

TEST_P(JoinRouterTest, RestoresNoRenditionWhileJoinsAreRefused) {
  network.join_channel(kEdge);
  set_utilization(0.95);
  network.run_for(20s);
  set_utilization(0.6);
  const auto run_joins = [&](int count) {
    for (int step = 0; step < 12; ++step) {
      for (int index = 0; index < count; ++index) {
        network.start_request(kEdge, ViewerRequest::Kind::kJoin, {}, "");
      }
      network.run_for(250ms);
    }
    return network.get_playlist(kEdge).status;
  };
  for (int index = 0; index < 2; ++index) EXPECT_EQ(run_joins(200), 503);
  run_joins(0);
  run_joins(0);
  EXPECT_EQ(run_joins(0), 200);
}

TEST_F(CabinetRegionJoinTest, DrawsBackupsEvenlyOverTheNodesOfUnevenCabinets) {
  for (const char* node_id : {"c1-n1", "c1-n2"}) {
    network.get_node(kEdge).context.get_directory().remove_node(node_id);
  }
  int small_cabinet_count = 0;
  for (int index = 0; index < 700; ++index) {
    small_cabinet_count += static_cast<int>(get_backup(network.join_channel(kEdge)) == "c1-n0");
    network.run_for(250ms);
  }
  EXPECT_NEAR(small_cabinet_count, 100, 35);
}

TEST_P(JoinRouterTest, ShedsRewindThenTopRenditionsThenJoinsAndRecovers) {
  network.save_segments(20);
  for (const NodeId& node_id : network.get_node_ids()) network.join_channel(node_id);
  set_utilization(0.88);
  network.run_for(10s);
  EXPECT_EQ(network.get_segment(kEdge, 1).status, 200);  // Takes rewind's share for 2 s.
  EXPECT_EQ(network.get_segment(kEdge, 0).status, 503);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 200);

  set_utilization(0.95);
  network.run_for(6s);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "source").status, 503);
  EXPECT_THAT(*network.join_channel(kEdge).body,
              testing::AllOf(Not(HasSubstr("/source/")), HasSubstr("/720p/")));

  network.run_for(20s);
  const TimedResponse refusal = network.join_channel(kEdge);
  EXPECT_EQ(refusal.status, 503);
  EXPECT_GT(refusal.retry_after_s, 0);
  EXPECT_THAT(*refusal.body, HasSubstr(R"("code":"overloaded")"));
  EXPECT_EQ(network.get_playlist(kEdge).status, 503);
  EXPECT_EQ(network.get_segment(kEdge, 19).status, 200);
  EXPECT_EQ(network.get_playlist(kEdge, {}, "360p").status, 200);

  set_utilization(0.5);
  network.run_for(3s);
  for (const Sequence sequence : {2, 3})
    EXPECT_EQ(network.get_segment(kEdge, sequence).status, 200);
  network.run_for(12s);
  EXPECT_THAT(*network.join_channel(kEdge).body, HasSubstr("/source/"));
  EXPECT_EQ(network.get_segment(kEdge, 0).status, 200);
}

}  // namespace
}  // namespace vmesh::delivery

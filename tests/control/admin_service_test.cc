#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "control/channel_request.h"
#include "control/load_model.h"
#include "control/test_cluster.h"
#include "core/channel.h"
#include "core/error.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;
using testing::HasSubstr;

class AdminServiceTest : public testing::Test {
 protected:
  TestCluster::Reply send_request(Kind kind, const std::string& channel = "final") {
    return cluster.wait_for_reply(
        cluster.start_request("c2-controller", {.kind = kind, .channel = channel}));
  }
  void set_activation(bool activates) {
    for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).activates = activates;
  }
  void erase_two_replicas() {
    const pb::ChannelConfig config = cluster.get_stored_config("final");
    for (const int index : {0, 1}) {
      cluster.get_node(config.membership().replicas(index)).lost_channels.insert(config.id());
    }
    cluster.run_for(4s);
  }

  TestCluster cluster{6, 2, 3};
};

TEST_F(AdminServiceTest, AnswersCreationOnlyAfterEveryReplicaIsActive) {
  set_activation(false);
  const RequestId request_id = cluster.start_creation("final");
  cluster.run_for(1s);
  const pb::ChannelConfig placed = cluster.get_stored_config("final");
  ASSERT_EQ(placed.membership().number(), 1);
  cluster.get_node(placed.membership().replicas(0)).activates = true;
  cluster.get_node(placed.membership().replicas(1)).activates = true;
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.get_stored_config("final").initialized());

  set_activation(true);
  const TestCluster::Reply reply = cluster.wait_for_reply(request_id);
  ASSERT_EQ(reply.status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  EXPECT_TRUE(config.initialized());
  EXPECT_EQ(config.id(), placed.id());
  const std::string stream_key = reply.body["stream_key"];
  EXPECT_EQ(config.stream_key_hash(), hash_stream_key(stream_key));
  EXPECT_THAT(config.SerializeAsString(), testing::Not(HasSubstr(stream_key)));
}

TEST(ConcurrentCreationTest, KeepsTakeoverBoundWhenEightControllersPlaceAtOnce) {
  constexpr int kCabinetCount = 12;
  TestCluster cluster(kCabinetCount, 2, 8);
  std::map<std::string, std::map<std::string, int>> takeover_counts;
  std::map<std::string, int> primary_counts;
  std::map<std::string, RequestId> request_ids;
  for (int index = 0; index < 96; ++index) {
    const std::string name = fmt::format("channel{}", index);
    request_ids[name] = cluster.start_creation(name, fmt::format("c{}-controller", index % 8 + 1));
  }
  for (const auto& [name, request_id] : request_ids) {
    ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
  }
  for (const auto& [name, request_id] : request_ids) {
    const pb::ChannelConfig config = cluster.get_stored_config(name);
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      const std::string cabinet = get_cabinet(rendition.candidates(0));
      ++primary_counts[cabinet];
      ++takeover_counts[cabinet][get_cabinet(rendition.candidates(1))];
    }
  }
  for (const auto& [cabinet, counts] : takeover_counts) {
    const double bound = std::ceil(1.5 * primary_counts[cabinet] / (kCabinetCount - 1)) + 1;
    EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, testing::Le(bound)))) << cabinet;
  }
}

TEST(ConcurrentCreationTest, SpreadsEncoderLoadWhenSixControllersPlaceAtOnce) {
  TestCluster cluster(6, 10, 6);
  std::map<std::string, RequestId> request_ids;
  for (int index = 0; index < 75; ++index) {
    const std::string name = fmt::format("channel{}", index);
    request_ids[name] = cluster.start_creation(name, fmt::format("c{}-controller", index % 6 + 1));
  }
  std::map<NodeId, Microcores> loads;
  for (const auto& [name, request_id] : request_ids) {
    ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
    const pb::ChannelConfig config = cluster.get_stored_config(name);
    for (const pb::RenditionConfig& rendition : config.renditions()) {
      loads[rendition.candidates(0)] += get_rendition_cost({}, rendition);
    }
  }
  // The mean is 1.09 cores, and a ladder needs 0.91, so some nodes must have two.
  EXPECT_THAT(loads, testing::Each(testing::Pair(testing::_, testing::Le(1'820'000))));
}

TEST(ConcurrentCreationTest, BalancesSlotsAndReplicasWhenSixControllersPlaceAtOnce) {
  constexpr int kChannelCount = 75;
  for (const int batch_size : {6, 12, 30, kChannelCount}) {
    TestCluster cluster(6, 10, 6);
    std::map<std::uint32_t, int> channel_counts;  // By slot, which also selects the relays.
    std::map<NodeId, int> replica_counts;
    for (int first = 0; first < kChannelCount; first += batch_size) {
      std::map<std::string, RequestId> request_ids;
      for (int index = first; index < std::min(first + batch_size, kChannelCount); ++index) {
        const std::string name = fmt::format("channel{}", index);
        request_ids[name] =
            cluster.start_creation(name, fmt::format("c{}-controller", index % 6 + 1));
      }
      for (const auto& [name, request_id] : request_ids) {
        ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
        const pb::ChannelConfig config = cluster.get_stored_config(name);
        ++channel_counts[config.slot()];
        for (const NodeId& node_id : config.membership().replicas()) ++replica_counts[node_id];
      }
    }
    SCOPED_TRACE(fmt::format("batch_size={}", batch_size));
    // The means are 7.5 and 3.75.
    EXPECT_THAT(channel_counts, testing::Each(testing::Pair(testing::_, testing::Le(8))));
    EXPECT_THAT(replica_counts, testing::Each(testing::Pair(testing::_, testing::Le(6))));
  }
}

TEST_F(AdminServiceTest, PlacesAgainUnderNewIdWhenReplicaDiesDuringCreation) {
  set_activation(false);
  const RequestId request_id = cluster.start_creation("final");
  cluster.run_for(200ms);
  const pb::ChannelConfig placed = cluster.get_stored_config("final");
  cluster.set_isolated(placed.membership().replicas(0), true);
  set_activation(true);

  EXPECT_EQ(cluster.wait_for_reply(request_id).status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  EXPECT_NE(config.id(), placed.id());
  EXPECT_EQ(config.generation(), 0);
  EXPECT_FALSE(is_member(config.membership(), placed.membership().replicas(0)));
}

TEST_F(AdminServiceTest, GivesKeyToExactlyOneOfConcurrentCreations) {
  const RequestId first_id = cluster.start_creation("final", "c1-controller");
  const RequestId second_id = cluster.start_creation("final", "c2-controller");
  const TestCluster::Reply first = cluster.wait_for_reply(first_id);
  const TestCluster::Reply second = cluster.wait_for_reply(second_id);
  ASSERT_THAT((std::vector{first.status, second.status}), testing::UnorderedElementsAre(200, 409));
  const std::string stream_key = (first.status == 200 ? first : second).body["stream_key"];
  EXPECT_EQ(cluster.get_stored_config("final").stream_key_hash(), hash_stream_key(stream_key));
  EXPECT_EQ(cluster.create_channel("final").body["code"], "channel_exists");
}

TEST_F(AdminServiceTest, ReturnsOneKeyToEveryAttemptOfCreation) {
  const std::string body = R"({"channel": "final", "idempotency_key": "0123456789abcdef"})";
  const auto start_attempt = [&](const NodeId& controller_id, const std::string& attempt_body) {
    return cluster.start_request(controller_id,
                                 {.kind = Kind::kCreateChannel, .body = attempt_body});
  };
  const RequestId first_id = start_attempt("c1-controller", body);
  const RequestId second_id = start_attempt("c2-controller", body);
  const std::string key = cluster.wait_for_reply(first_id).body.at("stream_key");
  EXPECT_EQ(cluster.wait_for_reply(second_id).body["stream_key"], key);
  cluster.restart_controllers();
  EXPECT_EQ(cluster.wait_for_reply(start_attempt("c3-controller", body)).body["stream_key"], key);
  EXPECT_EQ(cluster.get_stored_config("final").stream_key_hash(), hash_stream_key(key));
  const std::string& record = cluster.get_store().get_entries().at("channels/final").value;
  EXPECT_THAT(record, testing::Not(testing::AnyOf(HasSubstr(key), HasSubstr("0123456789abcdef"))));

  for (const auto& [other, status] : std::map<std::string, int>{
           {R"({"channel": "final", "idempotency_key": "another-16-bytes"})", 409},
           {R"({"channel": "final", "idempotency_key": "0123456789abcdef", "divergent": true})",
            409},
           {R"({"channel": "final", "idempotency_key": "short"})", 400}}) {
    EXPECT_EQ(cluster.wait_for_reply(start_attempt("c1-controller", other)).status, status)
        << other;
  }
  ASSERT_EQ(send_request(Kind::kDeleteChannel).status, 200);
  EXPECT_NE(cluster.wait_for_reply(start_attempt("c1-controller", body)).body.at("stream_key"),
            key);
}

TEST_F(AdminServiceTest, RepeatsRotationWithItsKeyButRevivesNoReplacedKey) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const auto rotate_key = [&](const NodeId& controller_id, char letter) -> std::string {
    const nlohmann::json body = {{"idempotency_key", std::string(16, letter)}};
    return cluster
        .wait_for_reply(cluster.start_request(
            controller_id, {.kind = Kind::kRotateKey, .channel = "final", .body = body.dump()}))
        .body.at("stream_key");
  };
  const std::string first_key = rotate_key("c1-controller", 'a');
  EXPECT_EQ(rotate_key("c2-controller", 'a'), first_key);
  EXPECT_NE(rotate_key("c2-controller", 'b'), first_key);
  const std::string last_key = rotate_key("c3-controller", 'a');
  EXPECT_NE(last_key, first_key);
  EXPECT_EQ(cluster.get_stored_config("final").stream_key_hash(), hash_stream_key(last_key));
}

TEST_F(AdminServiceTest, CompletesRequestsWhenWriteResultsAreLost) {
  cluster.set_write_results_lost(true);
  EXPECT_EQ(cluster.create_channel("final").status, 200);
  erase_two_replicas();
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["generation"], 1);
  EXPECT_EQ(send_request(Kind::kDeleteChannel).status, 200);
}

TEST_F(AdminServiceTest, RaisesGenerationAndVersionWhenNameIsCreatedAgain) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig first = cluster.get_stored_config("final");
  EXPECT_EQ(send_request(Kind::kListChannels).body["channels"].size(), 1);
  ASSERT_EQ(send_request(Kind::kDeleteChannel).status, 200);
  EXPECT_EQ(send_request(Kind::kListChannels).body["channels"].size(), 0);
  EXPECT_EQ(send_request(Kind::kDeleteChannel).status, 404);
  const TestCluster::Node& replica = cluster.get_node(first.membership().replicas(0));
  EXPECT_EQ(replica.context->get_directory().find_channel("final"), nullptr);

  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig second = cluster.get_stored_config("final");
  EXPECT_EQ(second.generation(), 1);
  EXPECT_GT(second.version(), first.version() + 1);
  EXPECT_NE(second.id(), first.id());
}

TEST_F(AdminServiceTest, DeletesUnfinishedCreationOfDeadController) {
  set_activation(false);
  cluster.start_creation("final");
  cluster.run_for(200ms);
  cluster.set_paused("c1-controller", true);
  set_activation(true);
  EXPECT_TRUE(
      cluster.wait_until([&] { return cluster.get_stored_config("final").deleted(); }, 40s));
  EXPECT_EQ(cluster.wait_for_reply(cluster.start_creation("final", "c2-controller")).status, 200);
  EXPECT_EQ(cluster.get_stored_config("final").generation(), 0);
}

TEST_F(AdminServiceTest, FinishesRecoveryOfDeadControllerWithSameKey) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig lost = cluster.get_stored_config("final");
  erase_two_replicas();
  set_activation(false);
  cluster.start_request("c1-controller", {.kind = Kind::kRecoverChannel, .channel = "final"});
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_stored_config("final").generation() == 1; }, 5s));
  cluster.set_paused("c1-controller", true);
  set_activation(true);
  EXPECT_EQ(cluster.wait_for_reply(cluster.start_creation("final", "c2-controller")).status, 409);

  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_stored_config("final").initialized(); }, 40s));
  const pb::ChannelConfig recovered = cluster.get_stored_config("final");
  EXPECT_EQ(recovered.generation(), 1);
  EXPECT_EQ(recovered.stream_key_hash(), lost.stream_key_hash());
}

TEST_F(AdminServiceTest, AnswersRotationOnceEveryNodeHasTheNewKey) {
  const ControlRequest request{.kind = Kind::kRotateKey, .channel = "final", .stream_key = "new"};
  EXPECT_EQ(cluster.wait_for_reply(cluster.start_request("c1-controller", request)).status, 404);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.set_write_results_lost(true);
  EXPECT_EQ(
      cluster.wait_for_reply(cluster.start_request("c1-controller", request)).body["stream_key"],
      "new");
  for (const auto& [id, node] : cluster.get_nodes()) {
    EXPECT_EQ(node.context->get_directory().find_channel("final")->stream_key_hash(),
              hash_stream_key("new"))
        << id;
  }
}

TEST_F(AdminServiceTest, ConcurrentRotationNeitherPreventsDeletionNorIsUndoneByRecovery) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  erase_two_replicas();
  for (const Kind kind : {Kind::kRecoverChannel, Kind::kDeleteChannel}) {
    const std::string key = kind == Kind::kRecoverChannel ? "second" : "third";
    const RequestId rotation_id = cluster.start_request(
        "c1-controller", {.kind = Kind::kRotateKey, .channel = "final", .stream_key = key});
    EXPECT_EQ(send_request(kind).status, 200);
    cluster.wait_for_reply(rotation_id);
    const pb::ChannelConfig config = cluster.get_stored_config("final");
    EXPECT_EQ(config.deleted(), kind == Kind::kDeleteChannel);
    EXPECT_EQ(config.stream_key_hash(), config.deleted() ? "" : hash_stream_key(key));
  }
}

TEST_F(AdminServiceTest, RefusesRecoveryWhileChannelCanContinue) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "channel_has_quorum");
  set_activation(false);  // As after a restart of all three.
  cluster.run_for(4s);
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "channel_has_quorum");
  set_activation(true);
  cluster.set_isolated(config.membership().replicas(0), true);
  cluster.run_for(10s);
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "channel_has_quorum");
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
}

TEST_F(AdminServiceTest, RefusesRecoveryIfReplicasReturnWhileItsPlacementWaits) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  const auto set_failure = [&](bool is_failed) {
    for (const int index : {0, 1}) {
      cluster.set_isolated(config.membership().replicas(index), is_failed);
    }
  };
  set_failure(true);
  cluster.run_for(10s);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).disk_unavailable = true;
  cluster.run_for(2s);
  const RequestId request_id =
      cluster.start_request("c2-controller", {.kind = Kind::kRecoverChannel, .channel = "final"});
  cluster.run_for(2100ms);
  set_failure(false);
  cluster.run_for(600ms);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).disk_unavailable = false;
  EXPECT_EQ(cluster.wait_for_reply(request_id).body["code"], "channel_has_quorum");
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
}

TEST_F(AdminServiceTest, RecoveryOfASealedChannelWaitsForCurrentReports) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  cluster.get_node(config.membership().replicas(0)).supports_merges = true;
  set_activation(false);
  cluster.set_isolated(config.membership().replicas(2), true);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_event_count("membership_sealed") > 0; }, 120s));
  TestCluster::Node& unsealed_node = cluster.get_node(config.membership().replicas(1));
  unsealed_node.lost_channels = {config.id()};
  set_activation(true);
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "unavailable");
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
  unsealed_node.supports_merges = true;
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["generation"], 1);
}

TEST_F(AdminServiceTest, RecoveryWaitsForReportsThatFollowAMembershipChange) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).supports_merges = true;
  set_activation(false);
  cluster.set_isolated(config.membership().replicas(2), true);
  cluster.run_for(10s);
  const RequestId request_id =
      cluster.start_request("c2-controller", {.kind = Kind::kRecoverChannel, .channel = "final"});
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_event_count("membership_sealed") > 0; }, 10s));
  // For a second, the reports understate the intact disks, as older ones can.
  TestCluster::Node& node = cluster.get_node(config.membership().replicas(1));
  node.lost_channels = {config.id()};
  cluster.run_for(1s);
  node.lost_channels.clear();
  EXPECT_EQ(cluster.wait_for_reply(request_id).status, 200);
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
}

class MergedChannelTest : public AdminServiceTest {
 protected:
  // The first two replicas merge without the third, which drops its logs. No replica is active.
  void SetUp() override {
    ASSERT_EQ(cluster.create_channel("final").status, 200);
    config = cluster.get_stored_config("final");
    for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).supports_merges = true;
    set_activation(false);
    cluster.set_isolated(get_replica_id(2), true);
    ASSERT_TRUE(wait_for_event("tails_merged"));
    get_replica(2).lost_channels = {config.id()};
  }

  [[nodiscard]] const NodeId& get_replica_id(int index) const {
    return config.membership().replicas(index);
  }
  TestCluster::Node& get_replica(int index) { return cluster.get_node(get_replica_id(index)); }
  bool wait_for_event(const std::string& name) {
    return cluster.wait_until([&] { return cluster.get_event_count(name) > 0; }, 120s);
  }
  void erase_survivor_and_return_excluded_replica() {
    get_replica(1).lost_channels = {config.id()};
    cluster.set_isolated(get_replica_id(2), false);
    cluster.run_for(4s);
  }

  pb::ChannelConfig config;
};

TEST_F(MergedChannelTest, RecoveryWaitsUntilTheExcludedReplicaIsIntact) {
  get_replica(0).activates = true;
  erase_survivor_and_return_excluded_replica();
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "unavailable");
  get_replica(2).lost_channels.clear();
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "channel_has_quorum");
  EXPECT_EQ(cluster.get_event_count("tails_merged"), 1);
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
}

TEST_F(MergedChannelTest, RecoveryDoesNotWaitForAnExcludedReplicaWithAFailedDisk) {
  get_replica(2).disk_unavailable = true;
  erase_survivor_and_return_excluded_replica();
  set_activation(true);
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["generation"], 1);
}

TEST_F(MergedChannelTest, ExcludedReplicaIsNamedAfterAnAbortedReplacement) {
  for (const int index : {0, 1}) get_replica(index).activates = true;
  ASSERT_TRUE(wait_for_event("replica_replacement_started"));
  cluster.set_isolated(get_replica_id(2), false);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_event_count("excluded_replica_returned"), 0);
  cluster.set_isolated(get_replica_id(1), true);
  ASSERT_TRUE(wait_for_event("replica_replacement_aborted"));
  EXPECT_TRUE(wait_for_event("excluded_replica_returned"));
}

TEST_F(MergedChannelTest, ReplacementOfTheExcludedReplicaEndsTheExclusion) {
  set_activation(true);
  ASSERT_TRUE(wait_for_event("replica_replaced"));
  EXPECT_THAT(cluster.get_stored_config("final").membership().survivors(), testing::IsEmpty());
}

TEST_F(MergedChannelTest, NewLadderWaitsForTheExcludedReplicaUntilItsSegmentsHaveExpired) {
  set_activation(true);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).holds_leases = false;
  ASSERT_TRUE(wait_for_event("replica_replaced"));
  const TestCluster::Reply reply = cluster.wait_for_reply(cluster.start_request(
      "c2-controller",
      {.kind = Kind::kUpdateChannel, .channel = "final", .body = R"({"low_latency": true})"}));
  EXPECT_EQ(reply.body.at("pending"), nlohmann::json({"low_latency"}));
  cluster.run_for(get_retention(config) / 2);
  EXPECT_EQ(cluster.get_stored_config("final").id(), config.id());
  cluster.run_for(get_retention(config) / 2);
  EXPECT_TRUE(wait_for_event("ladder_changed"));
}

TEST_F(AdminServiceTest, RefusesRecoveryAtControllerThatIsCutOff) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.set_isolated("c2-controller", true);
  cluster.run_for(10s);
  EXPECT_EQ(send_request(Kind::kRecoverChannel).body["code"], "unavailable");
  EXPECT_EQ(cluster.get_stored_config("final").generation(), 0);
}

TEST_F(AdminServiceTest, KeepsSurvivorAssignedForArchiveRetentionAfterRecovery) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  const pb::ChannelConfig lost = cluster.get_stored_config("final");
  for (const int index : {0, 1}) cluster.set_isolated(lost.membership().replicas(index), true);
  cluster.run_for(10s);
  ASSERT_EQ(send_request(Kind::kRecoverChannel).status, 200);
  const NodeId& survivor = lost.membership().replicas(2);
  cluster.run_for(600s);
  cluster.start_node(survivor);
  const Directory& directory = cluster.get_node(survivor).context->get_directory();
  const pb::ChannelConfig* archive = directory.find_archive(*directory.find_channel("final"), 5);
  ASSERT_NE(archive, nullptr);
  EXPECT_EQ(archive->id(), lost.id());
  EXPECT_THAT(archive->membership().retiring_replicas(), testing::Contains(survivor));
  EXPECT_TRUE(
      cluster.wait_until([&] { return directory.find_channel(lost.id()) == nullptr; }, 90s));
}

TEST_F(AdminServiceTest, RefusesCreationButDescribesClusterWhileStoreIsDown) {
  cluster.set_store_available(false);
  EXPECT_EQ(cluster.create_channel("final").body["code"], "unavailable");
  const TestCluster::Reply reply = send_request(Kind::kGetCluster);
  EXPECT_EQ(reply.body["store_available"], false);
  ASSERT_EQ(reply.body["nodes"].size(), 12);
  for (const nlohmann::json& node : reply.body["nodes"]) EXPECT_EQ(node["up"], true);
}

TEST_F(AdminServiceTest, ControllersTogetherListEveryPrimaryWhileStoreIsDown) {
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(3s);
  cluster.set_store_available(false);
  cluster.run_for(5s);
  std::map<std::string, NodeId> primaries;
  for (const char* controller : {"c1-controller", "c2-controller", "c3-controller"}) {
    const RequestId request_id = cluster.start_request(controller, {.kind = Kind::kListPrimaries});
    const TestCluster::Reply reply = cluster.wait_for_reply(request_id);
    for (const auto& primary : reply.body.at("primaries")) {
      primaries[primary["rendition"]] = primary["node"];
    }
  }
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  for (const pb::RenditionConfig& rendition : config.renditions()) {
    EXPECT_EQ(primaries[rendition.name()], rendition.candidates(0));
  }
}

TEST_F(AdminServiceTest, RefusesCreationWithTwoCabinets) {
  for (const char* cabinet : {"c3", "c4", "c5", "c6"}) cluster.set_cabinet_isolated(cabinet, true);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.create_channel("final").body["code"], "insufficient_cabinets");
}

TEST(ChannelRequestTest, SortsLadderAfterSourceAndDefaultsEmptyLadder) {
  const pb::ChannelConfig config = parse_channel_request(R"({"channel": "a", "ladder": [
      {"name": "low", "bitrate_bps": 1000, "cpu_us_per_frame": 0},
      {"name": "high", "bitrate_bps": 9000, "cpu_us_per_frame": 5}]})");
  ASSERT_EQ(config.renditions_size(), 3);
  EXPECT_EQ(config.renditions(0).name(), "source");
  EXPECT_EQ(config.renditions(1).name(), "high");
  EXPECT_EQ(parse_channel_request(R"({"channel": "a", "ladder": []})").renditions(1).name(),
            "720p");
}

TEST(ChannelRequestTest, EstimatesMissingCostAsInDefaultLadder) {
  for (const char* codec : {"synthetic", "h264"}) {
    nlohmann::json request = {{"channel", "a"}, {"codec", codec}};
    const pb::ChannelConfig expected = parse_channel_request(request.dump());
    request["ladder"] = {{{"name", "720p"}, {"bitrate_bps", 3'000'000}},
                         {{"name", "480p"}, {"bitrate_bps", 1'500'000}}};
    const pb::ChannelConfig actual = parse_channel_request(request.dump());
    for (const int index : {1, 2}) {
      EXPECT_NEAR(actual.renditions(index).cpu_us_per_frame(),
                  expected.renditions(index).cpu_us_per_frame(), 200)
          << codec;
    }
  }
}

TEST(ChannelRequestTest, NamesInvalidField) {
  const auto create_body = [](const std::string& entry) {
    return R"({"channel": "a", "ladder": [)" + entry + "]}";
  };
  const std::string entry = R"({"name": "x", "bitrate_bps": 1000, "cpu_us_per_frame": 1})";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "not valid JSON"},
      {"[]", "body=array"},
      {std::string(20'000, ' '), "20000 bytes"},
      {R"({"channel": 1})", "channel=1"},
      {R"({"channel": "Final"})", R"(bad_name: channel="Final")"},
      {R"({"channel": "a", "divergent": 1})", "divergent=1"},
      {R"({"channel": "a", "lader": []})", R"(unknown field "lader")"},
      {create_body("1,1,1,1,1,1,1,1,1"), "9 entries"},
      {create_body(entry + "," + entry), R"(ladder[1].name="x")"},
      {create_body(R"({"name": "source"})"), R"(ladder[0].name="source")"},
      {create_body(R"({"name": "x", "bitrate_bps": -1})"), "bitrate_bps=-1"},
      {create_body(R"({"name": "x", "bitrate_bps": 18446744073709551615})"), "bitrate_bps=1844"},
      {create_body(R"({"name": "x", "bitrate_bps": 1000, "cpu_us_per_frame": 1.5})"),
       "cpu_us_per_frame=1.5"}};
  for (const auto& [body, expected_text] : cases) {
    const std::string& request = body;
    EXPECT_THAT([&] { std::ignore = parse_channel_request(request); },
                testing::ThrowsMessage<Error>(HasSubstr(expected_text)));
  }
}

}  // namespace
}  // namespace vmesh::control

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <tuple>

#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;
using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TestCluster::Reply send_request(TestCluster& cluster, ControlRequest request) {
  return cluster.wait_for_reply(cluster.start_request("c2-controller", std::move(request)));
}

// Repeats the request after each 503, as a client does.
TestCluster::Reply send_with_retries(TestCluster& cluster, const ControlRequest& request) {
  TestCluster::Reply reply = send_request(cluster, request);
  for (int retry_count = 0; reply.status == 503 && retry_count < 5; ++retry_count) {
    reply = send_request(cluster, request);
  }
  return reply;
}

ControlRequest create_creation(const std::string& name) {
  return {.kind = Kind::kCreateChannel, .body = json{{"channel", name}}.dump()};
}

void expect_key_at_every_node(TestCluster& cluster, const std::string& name,
                              const std::string& key) {
  for (const auto& [id, node] : cluster.get_nodes()) {
    const pb::ChannelConfig* config = node.context->get_directory().find_channel(name);
    ASSERT_NE(config, nullptr) << id;
    EXPECT_EQ(config->stream_key_hash(), hash_stream_key(key)) << id;
  }
}

// The parameters are: the store is emptied; the controllers restart; a cabinet is down.
class StoreRollbackTest : public testing::TestWithParam<std::tuple<bool, bool, bool>> {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.create_channel("rotated").status, 200);
    ASSERT_EQ(cluster.create_channel("deleted").status, 200);
    if (!std::get<0>(GetParam())) old_store = cluster.get_store();
  }
  void roll_back_store() {
    cluster.set_cabinet_isolated("c3", std::get<2>(GetParam()));
    cluster.set_store(old_store);
    if (std::get<1>(GetParam())) cluster.restart_controllers();
  }
  int rotate_key(const std::string& key) {
    return send_with_retries(cluster,
                             {.kind = Kind::kRotateKey, .channel = "rotated", .stream_key = key})
        .status;
  }
  void heal_cabinet() {
    cluster.set_cabinet_isolated("c3", false);
    cluster.run_for(8s);
  }

  TestCluster cluster{6, 2, 3};
  MemoryStore old_store;
};

TEST_P(StoreRollbackTest, LearnsEveryLaterChangeBeforeItAnswers) {
  ASSERT_EQ(rotate_key("second"), 200);
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kDeleteChannel, .channel = "deleted"}).status,
            200);
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kSetLifecycle,
                                   .body = R"({"nodes": ["c5-n1"], "lifecycle": "drained"})"})
                .status,
            200);
  ASSERT_EQ(cluster.create_channel("added").status, 200);  // Only its roles know it yet.
  const pb::ChannelConfig added = cluster.get_stored_config("added");
  roll_back_store();

  EXPECT_EQ(send_with_retries(cluster, create_creation("added")).body["code"], "channel_exists");
  EXPECT_EQ(cluster.get_stored_config("added").id(), added.id());
  EXPECT_EQ(cluster.get_stored_config("rotated").stream_key_hash(), hash_stream_key("second"));
  EXPECT_EQ(cluster.get_stored_node("c5-n1").info().lifecycle(), pb::LIFECYCLE_DRAINED);
  EXPECT_EQ(send_with_retries(cluster, create_creation("deleted")).status, 200);
  EXPECT_EQ(cluster.get_stored_config("deleted").generation(), 1);
  ASSERT_EQ(rotate_key("third"), 200);
  heal_cabinet();
  expect_key_at_every_node(cluster, "rotated", "third");
}

TEST_P(StoreRollbackTest, KeepsEachRotationWhenOneCopyIsRestoredRepeatedly) {
  for (const char* key : {"second", "third", "fourth"}) {
    ASSERT_EQ(rotate_key(key), 200);
    roll_back_store();
    cluster.get_node("c1-n1").snapshot.clear();
    cluster.start_node("c1-n1");
    // A node with an empty disk must never receive the older key.
    ASSERT_TRUE(cluster.wait_until(
        [&] {
          return cluster.get_node("c1-n1").context->get_directory().find_channel("rotated") !=
                 nullptr;
        },
        15s));
    EXPECT_EQ(cluster.get_node("c1-n1")
                  .context->get_directory()
                  .find_channel("rotated")
                  ->stream_key_hash(),
              hash_stream_key(key));
  }
  heal_cabinet();
  expect_key_at_every_node(cluster, "rotated", "fourth");
}

INSTANTIATE_TEST_SUITE_P(Faults, StoreRollbackTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST(StoreVerifierTest, StartsNoEraWhenControllersOrAnIntactStoreRestart) {
  TestCluster cluster(6, 2, 3);
  cluster.set_cabinet_isolated("c6", true);
  cluster.restart_controllers();
  EXPECT_EQ(cluster.create_channel("first").status, 200);
  cluster.set_store_available(false);
  cluster.run_for(10s);
  cluster.set_store_available(true);
  EXPECT_EQ(cluster.create_channel("second").status, 200);
  EXPECT_EQ(send_request(cluster, {.kind = Kind::kGetCluster}).body["store_era"], 0);
}

TEST(StoreVerifierTest, RebuildsStoreOfSeveralPages) {
  constexpr std::size_t kChannelCount = 600;
  TestCluster cluster(3, 1, 2);
  RequestId request_id = 0;
  for (std::size_t index = 0; index < kChannelCount; ++index) {
    request_id = cluster.start_creation(std::to_string(index));
  }
  ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
  cluster.run_for(2s);
  cluster.set_store({});
  cluster.restart_controllers();
  EXPECT_EQ(send_with_retries(cluster, {.kind = Kind::kListChannels}).body["channels"].size(),
            kChannelCount);
}

TEST(StoreVerifierTest, WaitsForMostCabinetsUnlessOperatorAcceptsStore) {
  TestCluster cluster(7, 1, 3);
  for (const char* cabinet : {"c4", "c5", "c6", "c7"}) cluster.set_cabinet_isolated(cabinet, true);
  cluster.restart_controllers();
  cluster.run_for(60s);
  EXPECT_THAT(cluster.create_channel("final").body["message"], HasSubstr("accept-store"));
  EXPECT_EQ(send_request(cluster, {.kind = Kind::kAcceptStore}).status, 200);
  EXPECT_EQ(cluster.create_channel("final").status, 200);
}

TEST(StoreVerifierTest, ReplacesChangeThatOnlyTheLostCabinetKnew) {
  TestCluster cluster(6, 1, 3);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(2s);
  cluster.set_cabinet_isolated("c6", true);
  pb::ChannelConfig lost = cluster.get_stored_config("final");
  lost.set_version(lost.version() + 1000);
  lost.set_stream_key_hash(hash_stream_key("unconfirmed"));
  cluster.get_node("c6-n1").context->get_directory().update_channel(lost);
  cluster.set_store({});
  ASSERT_EQ(send_with_retries(cluster,
                              {.kind = Kind::kRotateKey, .channel = "final", .stream_key = "new"})
                .status,
            200);
  cluster.set_cabinet_isolated("c6", false);
  cluster.run_for(8s);
  expect_key_at_every_node(cluster, "final", "new");
}

TEST(StoreVerifierTest, WaitsForUploadOfEveryNodeThatItHears) {
  TestCluster cluster(6, 1, 3);
  cluster.get_node("c6-n1").uploads = false;
  cluster.set_store({});
  cluster.run_for(20s);
  EXPECT_EQ(cluster.create_channel("final").status, 503);
  cluster.get_node("c6-n1").uploads = true;
  EXPECT_EQ(send_with_retries(cluster, create_creation("final")).status, 200);
}

TEST(StoreVerifierTest, RepeatsNoEraWhenItFirstHearsNodeThatMissedIt) {
  TestCluster cluster(6, 1, 3);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(2s);
  std::set<std::string> eras;
  for (const bool hears_only_c1 : {false, true}) {
    for (const auto& [id, node] : cluster.get_nodes())
      cluster.set_isolated(id, (id == "c1-n1") != hears_only_c1);
    cluster.set_store({});
    cluster.restart_controllers();
    cluster.run_for(15s);
    eras.insert(cluster.get_store().get_entries().at(std::string(kEraKey)).value);
  }
  EXPECT_EQ(eras.size(), 2);
}

// Cabinets c1 and c2 are lost, the others continue on a new store, and c1 and c2 return with an
// empty one. The parameter is the delay of their return in ticks, which varies the eras and the
// order of the reports.
class SecondStoreTest : public testing::TestWithParam<int> {
 protected:
  static constexpr StoreId kOriginalId = 1;

  void start_two_stores(StoreId new_id, StoreId second_id) {
    ASSERT_EQ(cluster.create_channel("final").status, 200);
    cluster.run_for(2s);
    for (const char* cabinet : {"c1", "c2"}) cluster.set_cabinet_isolated(cabinet, true);
    cluster.start_second_store(second_id, {"c1-controller", "c2-controller"});
    cluster.set_store(MemoryStore(new_id));
    for (int index = 0; index <= GetParam(); ++index) cluster.restart_controllers();
    cluster.run_for(20s + GetParam() * kControllerTickInterval);
    ASSERT_EQ(rotate_key("c4-controller", "second").status, 200);
    cluster.run_for(2s);
    for (const char* cabinet : {"c1", "c2"}) cluster.set_cabinet_isolated(cabinet, false);
  }
  // A node that starts reports to its preferred controller, so eras pass between the stores.
  void run_with_node_restarts() {
    for (int round = 0; round < 10; ++round) {
      cluster.run_for(8s);
      for (const auto& [id, node] : cluster.get_nodes()) cluster.start_node(id);
    }
    cluster.run_for(8s);
  }
  TestCluster::Reply rotate_key(const NodeId& controller_id, const std::string& key) {
    return cluster.wait_for_reply(cluster.start_request(
        controller_id, {.kind = Kind::kRotateKey, .channel = "final", .stream_key = key}));
  }
  void expect_no_further_era() {
    const int rollback_count = cluster.get_event_count("store_rolled_back");
    run_with_node_restarts();
    EXPECT_EQ(cluster.get_event_count("store_rolled_back"), rollback_count);
  }

  TestCluster cluster{5, 1, 5};
};

TEST_P(SecondStoreTest, FencesStoreOfFormerMembers) {
  ASSERT_NO_FATAL_FAILURE(start_two_stores(2, kOriginalId));
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_event_count("store_fenced"), 2);
  expect_no_further_era();
  cluster.start_controller("c1-controller");
  cluster.run_for(8s);
  EXPECT_THAT(rotate_key("c1-controller", "fenced").body["message"], HasSubstr("etcd_endpoints"));
  EXPECT_EQ(cluster.create_channel("added").status, 503);
  ASSERT_EQ(rotate_key("c4-controller", "third").status, 200);
  cluster.run_for(3s);
  expect_key_at_every_node(cluster, "final", "third");

  cluster.start_second_store(kOriginalId, {});
  cluster.run_for(8s);
  EXPECT_EQ(cluster.create_channel("added").status, 200);
}

TEST_P(SecondStoreTest, StartsFinitelyManyErasWhenStoresHaveOneId) {
  ASSERT_NO_FATAL_FAILURE(start_two_stores(kOriginalId, kOriginalId));
  run_with_node_restarts();
  expect_no_further_era();
  EXPECT_NE(rotate_key("c1-controller", "third").status == 200,
            rotate_key("c4-controller", "third").status == 200);
  cluster.run_for(3s);
  expect_key_at_every_node(cluster, "final", "third");
}

TEST_P(SecondStoreTest, KeepsFenceWhenControllersRestart) {
  ASSERT_NO_FATAL_FAILURE(start_two_stores(kOriginalId, kOriginalId));
  run_with_node_restarts();
  const auto is_fenced = [&](const NodeId& id) -> bool {
    return cluster.wait_for_reply(cluster.start_request(id, {.kind = Kind::kGetCluster}))
        .body["store_fenced"];
  };
  const NodeId fenced_id = is_fenced("c1-controller") ? "c1-controller" : "c4-controller";
  ASSERT_TRUE(is_fenced(fenced_id));
  cluster.restart_controllers();
  cluster.run_for(1s);
  EXPECT_TRUE(is_fenced(fenced_id));
  expect_no_further_era();
}

INSTANTIATE_TEST_SUITE_P(Delays, SecondStoreTest, testing::Range(0, 6));

TEST(StoreVerifierTest, FencesFormerStoreWhoseControllerHearsNoNode) {
  TestCluster cluster(6, 1, 2);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(2s);
  cluster.set_isolated("c1-controller", true);
  cluster.start_second_store(2, {"c2-controller"});
  cluster.restart_controllers();
  ASSERT_EQ(send_with_retries(cluster, create_creation("added")).status, 200);
  cluster.run_for(2s);

  const auto send_to_former = [&](Kind kind) {
    return cluster.wait_for_reply(cluster.start_request("c1-controller", {.kind = kind}));
  };
  EXPECT_THAT(send_to_former(Kind::kAcceptStore).body["message"], HasSubstr("hears no node"));
  EXPECT_EQ(send_to_former(Kind::kGetBackup).status, 503);

  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, true);
  cluster.set_isolated("c1-controller", false);
  cluster.run_for(2s);
  EXPECT_TRUE(cluster.get_controller("c1-controller").is_store_fenced());
  EXPECT_FALSE(cluster.get_controller("c2-controller").is_store_fenced());
}

TEST(StoreVerifierTest, KeepsStoreWhenNodeReportsToAnotherThatIsBehind) {
  TestCluster cluster(6, 1, 2);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(2s);
  // A node with an empty disk makes the second store look like a new cluster.
  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, id != "c1-n1");
  cluster.set_isolated("c2-controller", true);
  cluster.start_second_store(2, {"c1-controller"});
  cluster.start_controller("c1-controller");
  cluster.get_node("c1-n1").snapshot.clear();
  cluster.start_node("c1-n1");
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_event_source("store_verified"), "c1-controller");

  cluster.set_isolated("c2-n1", false);
  cluster.get_node("c2-n1").uploads = false;
  cluster.run_for(3s);
  cluster.set_isolated("c1-controller", true);
  cluster.get_node("c2-n1").uploads = true;
  for (int cabinet = 2; cabinet <= 6; ++cabinet)
    cluster.set_cabinet_isolated("c" + std::to_string(cabinet), false);
  cluster.run_for(15s);
  EXPECT_EQ(send_with_retries(cluster, create_creation("added")).status, 200);
}

class EraCountTest : public testing::Test {
 protected:
  // Each time, a node learns of a higher era than the store's.
  void overtake_eras(int count) {
    for (int index = 0; index < count; ++index) {
      Directory& directory = cluster.get_node("c1-n1").context->get_directory();
      pb::NodeInfo node = *directory.find_node("c1-n1");
      node.set_version(directory.get_highest_version() +
                       create_version(4 << kRandomEraBitCount, 0));
      directory.update_node(node);
      cluster.run_for(15s);
    }
  }
  [[nodiscard]] bool is_verified() const {
    return cluster.get_controller("c1-controller").is_store_verified();
  }

  TestCluster cluster{3, 1, 1};
};

TEST_F(EraCountTest, RestartsAfterStableEra) {
  overtake_eras(4);
  cluster.run_for(1h);
  overtake_eras(5);
  EXPECT_TRUE(is_verified());
  overtake_eras(1);
  EXPECT_EQ(cluster.get_event_count("store_fenced"), 1);
}

TEST_F(EraCountTest, RestartsWhenStoreLosesWrites) {
  overtake_eras(4);
  cluster.set_store({});
  cluster.run_for(15s);
  overtake_eras(3);
  EXPECT_TRUE(is_verified());
  overtake_eras(1);
  EXPECT_EQ(cluster.get_event_count("store_fenced"), 1);
}

class BackupTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster.create_channel("kept").status, 200);
    ASSERT_EQ(cluster.create_channel("deleted").status, 200);
    backup = send_request(cluster, {.kind = Kind::kGetBackup}).body;
  }
  TestCluster::Reply restore_backup(TestCluster& target) const {
    return send_request(target, {.kind = Kind::kRestoreBackup, .body = backup.dump()});
  }

  TestCluster cluster{6, 2, 3};
  json backup;
};

TEST_F(BackupTest, UndoesNoLaterChange) {
  ASSERT_EQ(send_request(cluster, {.kind = Kind::kDeleteChannel, .channel = "deleted"}).status,
            200);
  ASSERT_EQ(
      send_request(cluster, {.kind = Kind::kRotateKey, .channel = "kept", .stream_key = "new"})
          .status,
      200);
  cluster.set_store({});
  cluster.restart_controllers();
  const ControlRequest request{.kind = Kind::kRestoreBackup, .body = backup.dump()};
  const TestCluster::Reply reply = send_with_retries(cluster, request);
  ASSERT_EQ(reply.status, 200);
  EXPECT_THAT(reply.body["restored_channels"], IsEmpty());
  EXPECT_TRUE(cluster.get_stored_config("deleted").deleted());
  expect_key_at_every_node(cluster, "kept", "new");
}

TEST_F(BackupTest, GivesKeysAndGenerationsToRebuiltCluster) {
  TestCluster rebuilt(4, 1, 2);
  EXPECT_THAT(restore_backup(rebuilt).body["restored_channels"], ElementsAre("deleted", "kept"));
  const pb::ChannelConfig config = cluster.get_stored_config("kept");
  for (const auto& [id, node] : rebuilt.get_nodes())
    rebuilt.get_node(id).lost_channels = {config.id()};
  rebuilt.run_for(5s);
  const auto recovery = send_request(rebuilt, {.kind = Kind::kRecoverChannel, .channel = "kept"});
  ASSERT_EQ(recovery.status, 200);
  EXPECT_EQ(recovery.body.at("generation"), rebuilt.get_stored_config("kept").generation());
  // The backup's absent nodes may know later generations, so a whole range is skipped.
  const StoreEra era = get_version_era(rebuilt.get_stored_config("kept").version());
  ASSERT_EQ(get_era_count(era), 16);
  EXPECT_EQ(rebuilt.get_stored_config("kept").generation(), 32'000 + era % 1000);
  EXPECT_EQ(rebuilt.get_stored_config("kept").stream_key_hash(), config.stream_key_hash());
}

TEST_F(BackupTest, NamesInvalidEntry) {
  const json valid = backup;
  for (const auto& [pointer, value, expected_text] :
       std::vector<std::tuple<std::string, json, std::string>>{
           {"/nodes/0/id", "C1", R"(id="C1")"},
           {"/channels/0/name", "kept", "twice"},
           {"/channels/0/renditions", json::array(), "renditions"},
           {"/channels/0/membership/replicas/0", "c9-n9", "c9-n9"},
           {"/channels/0/colour", 1, "colour"}}) {
    backup = valid;
    backup[json::json_pointer(pointer)] = value;
    const TestCluster::Reply reply = restore_backup(cluster);
    EXPECT_EQ(reply.body["code"], "bad_backup");
    EXPECT_THAT(reply.body["message"], HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace vmesh::control

// An operator's confirmed change survives every loss of etcd, restore and returning node.

#include <fmt/core.h>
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

class StoreOrderTest : public testing::Test {
 protected:
  explicit StoreOrderTest(int cabinet_count = 4, int cabinet_size = 2)
      : cluster(cabinet_count, cabinet_size, 3) {}

  TestCluster::Reply send_request(const ControlRequest& request,
                                  const NodeId& controller_id = "c2-controller") {
    return cluster.wait_for_reply(cluster.start_request(controller_id, request));
  }
  // Repeats the request after each 503, as a client does, and returns the body of a 200.
  json execute_request(const ControlRequest& request) {
    TestCluster::Reply reply = send_request(request);
    for (int retry_count = 0; reply.status == 503 && retry_count < 5; ++retry_count) {
      cluster.run_for(1s);
      reply = send_request(request);
    }
    EXPECT_EQ(reply.status, 200) << reply.body;
    return reply.body;
  }
  void create_channel(const std::string& name, const std::string& key = "first") {
    execute_request(
        {.kind = Kind::kCreateChannel, .body = json{{"channel", name}}.dump(), .stream_key = key});
  }
  void rotate_key(const std::string& name, const std::string& key) {
    execute_request({.kind = Kind::kRotateKey, .channel = name, .stream_key = key});
  }
  bool reaches_quorum(const std::string& name) {
    return has_quorum(cluster.get_stored_config(name).membership(),
                      [&](const NodeId& id) { return !cluster.is_isolated(id); });
  }
  // The rotation takes effect, but is not confirmed if two of the channel's replicas are isolated.
  void store_key(const std::string& name, const std::string& key) {
    const TestCluster::Reply reply =
        send_request({.kind = Kind::kRotateKey, .channel = name, .stream_key = key});
    const pb::ChannelConfig stored = cluster.get_stored_config(name);
    EXPECT_EQ(stored.stream_key_hash(), hash_stream_key(key));
    if (reaches_quorum(name)) {
      EXPECT_EQ(reply.status, 200) << reply.body;
    } else {
      ASSERT_EQ(reply.status, 503);
      EXPECT_THAT(reply.body["message"], HasSubstr("etcd has the new key"));
    }
  }
  // Without a quorum of replicas, the deletion takes effect unconfirmed too.
  void delete_channel(const std::string& name) {
    const ControlRequest request{.kind = Kind::kDeleteChannel, .channel = name};
    if (reaches_quorum(name)) {
      execute_request(request);
    } else {
      EXPECT_THAT(send_request(request).body["message"], HasSubstr("etcd has the deletion"));
    }
    EXPECT_TRUE(cluster.get_stored_config(name).deleted());
  }
  json restore_backup(const json& backup) {
    return execute_request({.kind = Kind::kRestoreBackup, .body = backup.dump()});
  }
  // Isolates exactly the nodes whose id ends with `suffix`.
  void isolate_nodes(std::string_view suffix) {
    for (const auto& [id, node] : cluster.get_nodes()) {
      cluster.set_isolated(id, id.ends_with(suffix));
    }
  }
  void reconnect_nodes() {
    for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, false);
    cluster.run_for(20s);
  }
  void replace_store() {
    cluster.set_store(MemoryStore(++store_id));
    cluster.restart_controllers();
  }
  void erase_node(const NodeId& node_id) {
    cluster.get_node(node_id).snapshot.clear();
    cluster.start_node(node_id);
  }
  // Loses etcd and the disk of every node but `survivor_id`.
  void erase_cluster(const NodeId& survivor_id) {
    const ChannelId channel_id = cluster.get_stored_config("final").id();
    for (const auto& [id, node] : cluster.get_nodes()) {
      cluster.get_node(id).lost_channels.insert(channel_id);
      if (id != survivor_id) erase_node(id);
    }
    replace_store();
    cluster.run_for(15s);
  }
  // The nodes n2 miss every later change.
  void create_stale_nodes() {
    cluster.run_for(2s);
    isolate_nodes("-n2");
    cluster.run_for(10s);
  }
  void rebuild_store_from_stale_nodes() {
    cluster.run_for(2s);
    isolate_nodes("-n1");
    replace_store();
    cluster.run_for(10s);
    execute_request({.kind = Kind::kAcceptStore});
    cluster.run_for(60s);
  }
  void expect_key(const std::string& name, const std::string& key) {
    const pb::ChannelConfig stored = cluster.get_stored_config(name);
    EXPECT_EQ(stored.stream_key_hash(), hash_stream_key(key));
    for (const auto& [id, node] : cluster.get_nodes()) {
      const pb::ChannelConfig* config = node.context->get_directory().find_channel(name);
      ASSERT_NE(config, nullptr) << id;
      EXPECT_EQ(config->SerializeAsString(), stored.SerializeAsString()) << id;
    }
  }
  void expect_deleted(const std::string& name) {
    EXPECT_TRUE(cluster.get_stored_config(name).deleted());
    for (const auto& [id, node] : cluster.get_nodes()) {
      EXPECT_EQ(node.context->get_directory().find_channel(name), nullptr) << id;
    }
  }

  TestCluster cluster;
  StoreId store_id = 1;
};

TEST_F(StoreOrderTest, RepairOfStaleRecordsUndoesNoChange) {
  for (const char* name : {"rotated", "recreated", "deleted"}) create_channel(name);
  create_stale_nodes();
  store_key("rotated", "second");
  delete_channel("deleted");
  delete_channel("recreated");
  create_channel("recreated", "second");
  execute_request(
      {.kind = Kind::kSetLifecycle, .body = R"({"nodes": ["c4-n1"], "lifecycle": "drained"})"});
  const ChannelId recreated_id = cluster.get_stored_config("recreated").id();
  rebuild_store_from_stale_nodes();
  reconnect_nodes();

  expect_key("rotated", "second");
  expect_key("recreated", "second");
  expect_deleted("deleted");
  EXPECT_EQ(cluster.get_stored_config("recreated").id(), recreated_id);
  EXPECT_EQ(cluster.get_stored_node("c4-n1").info().lifecycle(), pb::LIFECYCLE_DRAINED);
}

TEST_F(StoreOrderTest, MergesChangesOfBothStoresAlthoughClockWentBack) {
  for (const char* name : {"rotated", "recreated", "deleted"}) create_channel(name);
  create_stale_nodes();
  for (const char* key : {"second", "third"}) store_key("rotated", key);
  for (const char* name : {"recreated", "deleted"}) {
    delete_channel(name);
    create_channel(name, "second");
  }
  const ChannelId recreated_id = cluster.get_stored_config("recreated").id();
  rebuild_store_from_stale_nodes();
  cluster.set_clock_offset(-24h);
  rotate_key("rotated", "last");
  store_key("recreated", "last");
  delete_channel("deleted");
  reconnect_nodes();

  expect_key("rotated", "last");
  expect_key("recreated", "last");
  EXPECT_EQ(cluster.get_stored_config("recreated").id(), recreated_id);
  expect_deleted("deleted");
  create_channel("deleted");
  EXPECT_EQ(cluster.get_stored_config("deleted").generation(), 2);
}

TEST_F(StoreOrderTest, IssuesNoGenerationThatAbsentNodesMayHaveUsed) {
  create_stale_nodes();
  create_channel("final");
  rebuild_store_from_stale_nodes();
  create_channel("final", "second");
  EXPECT_GT(cluster.get_stored_config("final").generation(), 0);
  reconnect_nodes();
  expect_key("final", "second");
}

TEST_F(StoreOrderTest, WaitsForMostNodesBeforeItUsesRebuiltStore) {
  create_channel("final");
  cluster.run_for(2s);
  isolate_nodes("-n1");
  cluster.set_isolated("c4-n2", true);
  replace_store();
  cluster.run_for(30s);
  EXPECT_EQ(send_request({.kind = Kind::kGetBackup}).status, 503);
  reconnect_nodes();
  EXPECT_EQ(send_request({.kind = Kind::kGetBackup}).status, 200);
}

// Only the nodes n1 know the channel "late". They are cut off when the store is emptied.
class IncompleteStoreTest : public StoreOrderTest {
 protected:
  IncompleteStoreTest() {
    create_channel("early");
    create_stale_nodes();
    create_channel("late");
    cluster.run_for(2s);
    isolate_nodes("-n1");
    replace_store();
    cluster.run_for(15s);
  }

  std::optional<Resolution> resolve_channel(const std::string& name) {
    const auto resolution = std::make_shared<std::optional<Resolution>>();
    cluster.get_node("c1-n2").agent->resolve_channel(
        name, [resolution](Resolution value) { *resolution = value; });
    cluster.run_for(2s);
    return *resolution;
  }
  int get_channel_status(const std::string& name) {
    return send_request({.kind = Kind::kGetChannel, .channel = name}).status;
  }
};

TEST_F(IncompleteStoreTest, DeniesNoRecordUntilNodesHaveUploaded) {
  const ControlRequest creation{
      .kind = Kind::kCreateChannel, .body = R"({"channel": "late"})", .stream_key = "second"};
  const ControlRequest requests[] = {
      creation,
      {.kind = Kind::kGetChannel, .channel = "late"},
      {.kind = Kind::kUpdateChannel, .channel = "late", .body = R"({"priority": "high"})"},
      {.kind = Kind::kRotateKey, .channel = "late", .stream_key = "second"},
      {.kind = Kind::kEndBroadcast, .channel = "late"},
      {.kind = Kind::kRecoverChannel, .channel = "late"},
      {.kind = Kind::kDeleteChannel, .channel = "late"},
      {.kind = Kind::kRevokeViewers, .channel = "late", .body = R"({"viewer_id": "a"})"},
      {.kind = Kind::kAddCue, .channel = "late", .body = R"({"id": "a", "duration_s": 30})"},
      {.kind = Kind::kDeletePlaybackKey, .channel = "main"},
      {.kind = Kind::kListChannels},
      {.kind = Kind::kListPlaybackKeys},
      {.kind = Kind::kListWebhooks}};
  for (const ControlRequest& request : requests) {
    SCOPED_TRACE(static_cast<int>(request.kind));
    const TestCluster::Reply reply = send_request(request);
    ASSERT_EQ(reply.status, 503) << reply.body;
    EXPECT_THAT(reply.body["message"], HasSubstr("have not uploaded"));
  }
  EXPECT_EQ(send_request({.kind = Kind::kListRecordedChannels}).body["is_complete"], false);
  EXPECT_EQ(resolve_channel("late"), Resolution::kUnavailable);
  EXPECT_EQ(get_channel_status("early"), 200);

  // The nodes of one cabinet cannot be the only ones with a confirmed change.
  isolate_nodes("c4-n1");
  cluster.run_for(20s);
  EXPECT_EQ(get_channel_status("late"), 200);
  EXPECT_EQ(get_channel_status("other"), 404);
  EXPECT_EQ(send_request(creation).status, 409);
  EXPECT_EQ(send_request({.kind = Kind::kListChannels}).body["channels"].size(), 2);
  EXPECT_EQ(send_request({.kind = Kind::kListRecordedChannels}).body["is_complete"], true);
  EXPECT_EQ(resolve_channel("late"), Resolution::kFound);
  EXPECT_EQ(resolve_channel("other"), Resolution::kUnknown);
}

TEST_F(IncompleteStoreTest, AcceptanceHoldsAtEveryControllerUntilTheNextLoss) {
  EXPECT_EQ(send_request({.kind = Kind::kAcceptStore}, "c1-controller").status, 200);
  EXPECT_EQ(get_channel_status("late"), 404);
  EXPECT_EQ(resolve_channel("late"), Resolution::kUnknown);
  cluster.restart_controllers();
  cluster.run_for(15s);
  EXPECT_EQ(get_channel_status("late"), 404);
  replace_store();
  cluster.run_for(15s);
  EXPECT_EQ(get_channel_status("early"), 200);
  EXPECT_EQ(get_channel_status("late"), 503);
}

TEST_F(IncompleteStoreTest, ForgetsNoUploadOfNodesThatFailLater) {
  reconnect_nodes();
  isolate_nodes("-n1");
  cluster.restart_controllers();
  cluster.run_for(15s);
  EXPECT_EQ(get_channel_status("other"), 404);
}

TEST_F(IncompleteStoreTest, RestoreNeitherGrantsNorRevokesAcceptance) {
  json backup = execute_request({.kind = Kind::kGetBackup});
  const auto restore_new_node = [&](const NodeId& node_id) {
    json node = backup["nodes"][0];
    node["id"] = node_id;
    backup["nodes"].push_back(node);
    EXPECT_THAT(restore_backup(backup)["restored_nodes"], ElementsAre(node_id));
    cluster.run_for(15s);
    backup = execute_request({.kind = Kind::kGetBackup});
  };
  restore_new_node("c1-n3");
  EXPECT_EQ(get_channel_status("late"), 503);
  execute_request({.kind = Kind::kAcceptStore});
  restore_new_node("c1-n4");
  EXPECT_EQ(get_channel_status("late"), 404);
}

TEST_F(StoreOrderTest, OldCopyOfStoreLearnsChangesAfterItHasRepeatedTheirRevisions) {
  create_channel("other");
  create_stale_nodes();
  const MemoryStore old_store = cluster.get_store();
  create_channel("final");
  cluster.run_for(2s);
  const Revision lost_revision = cluster.get_store().get_revision();
  isolate_nodes("-n1");
  cluster.set_store(old_store);
  cluster.restart_controllers();
  cluster.run_for(10s);
  EXPECT_EQ(send_request({.kind = Kind::kGetBackup}).status, 503);
  execute_request({.kind = Kind::kAcceptStore});
  cluster.run_for(60s);
  ASSERT_GT(cluster.get_store().get_revision(), lost_revision);
  reconnect_nodes();
  expect_key("final", "first");
  expect_key("other", "first");
}

TEST_F(StoreOrderTest, NodesUploadNothingToStoreThatLostNothing) {
  create_stale_nodes();
  for (int index = 0; index < 300; ++index) {
    cluster.start_creation(std::to_string(index), fmt::format("c{}-controller", index % 3 + 1));
    cluster.run_for(kControllerTickInterval);
  }
  delete_channel("0");
  reconnect_nodes();
  for (const auto& [id, node] : cluster.get_nodes()) cluster.start_node(id);
  cluster.run_for(5s);
  for (const auto& [id, node] : cluster.get_nodes()) EXPECT_EQ(node.upload_count, 0) << id;
}

TEST_F(StoreOrderTest, NodeThatReturnsAfterRestoreUndoesNoChange) {
  create_channel("final");
  create_channel("deleted");
  const json backup = execute_request({.kind = Kind::kGetBackup});
  // The node's era exceeds the backup's.
  replace_store();
  rotate_key("final", "second");
  cluster.run_for(2s);
  isolate_nodes("c4-n2");
  erase_cluster("c4-n2");
  restore_backup(backup);
  execute_request({.kind = Kind::kRecoverChannel, .channel = "final"});
  rotate_key("final", "last");
  delete_channel("deleted");
  const ChannelId recovered_id = cluster.get_stored_config("final").id();
  reconnect_nodes();

  EXPECT_EQ(cluster.get_stored_config("final").id(), recovered_id);
  expect_key("final", "last");
  expect_deleted("deleted");
}

TEST_F(StoreOrderTest, NodeConvergesWithNewStoreThatHasPassedItsRevision) {
  create_channel("final");
  create_channel("kept");
  cluster.run_for(2s);
  const Revision revision = cluster.get_store().get_revision();
  isolate_nodes("c4-n2");
  erase_cluster("c4-n2");
  create_channel("final", "second");
  while (cluster.get_store().get_revision() <= revision) {
    create_channel(std::to_string(cluster.get_store().get_revision()));
  }
  reconnect_nodes();
  expect_key("final", "second");
  expect_key("kept", "first");
}

TEST_F(StoreOrderTest, RestoreReplacesOlderRecords) {
  create_channel("final");
  create_channel("deleted");
  cluster.run_for(2s);
  isolate_nodes("c4-n2");
  rotate_key("final", "second");
  delete_channel("deleted");
  const json backup = execute_request({.kind = Kind::kGetBackup});
  cluster.set_isolated("c4-n2", false);
  erase_cluster("c4-n2");

  EXPECT_THAT(restore_backup(backup)["restored_channels"], ElementsAre("deleted", "final"));
  cluster.run_for(3s);
  expect_key("final", "second");
  expect_deleted("deleted");
  EXPECT_THAT(restore_backup(backup)["restored_channels"], IsEmpty());
}

TEST_F(StoreOrderTest, RestoreReplacesChannelThatWasCreatedAgain) {
  create_channel("final");
  cluster.run_for(2s);
  isolate_nodes("c4-n2");
  delete_channel("final");
  create_channel("final", "second");
  const json backup = execute_request({.kind = Kind::kGetBackup});
  cluster.set_isolated("c4-n2", false);
  erase_cluster("c4-n2");
  restore_backup(backup);
  cluster.run_for(3s);
  expect_key("final", "second");
}

TEST_F(StoreOrderTest, CreationFailsIfUploadReplacesItsPlacement) {
  create_stale_nodes();
  create_channel("final");
  rebuild_store_from_stale_nodes();
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).activates = false;
  const RequestId request_id = cluster.start_creation("final");
  cluster.run_for(100ms);
  reconnect_nodes();
  EXPECT_EQ(cluster.wait_for_reply(request_id).body["code"], "channel_exists");
  expect_key("final", "first");
}

TEST_F(StoreOrderTest, VerifiesRebuiltStoreWithoutOneLargeCabinet) {
  const auto is_in_large_cabinet = [](const NodeId& id) {
    return id.ends_with("-n2") || id == "c4-n1";
  };
  for (const auto& [id, node] : cluster.get_nodes()) {
    if (is_in_large_cabinet(id)) cluster.get_node(id).settings.self.set_cabinet("c4");
    cluster.start_node(id);
  }
  replace_store();
  create_channel("final");
  cluster.run_for(5s);
  for (const auto& [id, node] : cluster.get_nodes())
    cluster.set_isolated(id, is_in_large_cabinet(id));
  cluster.restart_controllers();
  execute_request({.kind = Kind::kListChannels});
}

TEST_F(StoreOrderTest, AcceptsStoreWithNodeTimeoutAboveRequestTimeout) {
  create_channel("final");
  cluster.get_controller_settings().node_timeout = 20s;
  cluster.restart_controllers();
  cluster.run_for(30s);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, id != "c2-n1");
  cluster.run_for(25s);
  EXPECT_EQ(send_request({.kind = Kind::kAcceptStore}).status, 200);
  EXPECT_TRUE(cluster.get_stored_node("c4-n1").down());
}

TEST_F(StoreOrderTest, BackupOfAnotherClusterReplacesNoChannel) {
  create_channel("final");
  TestCluster other(4, 2, 2);
  other.set_clock_offset(1h);
  const auto send_to_other = [&](ControlRequest request) {
    return other.wait_for_reply(other.start_request("c1-controller", std::move(request)));
  };
  other.get_node("c1-n1").settings.self.set_host("other.example");
  other.start_node("c1-n1");
  other.run_for(2s);
  ASSERT_EQ(send_to_other({.kind = Kind::kSetLifecycle,
                           .body = R"({"nodes": ["c1-n1"], "lifecycle": "drained"})"})
                .status,
            200);
  ASSERT_EQ(other.create_channel("final").status, 200);
  ASSERT_EQ(send_to_other({.kind = Kind::kDeleteChannel, .channel = "final"}).status, 200);
  ASSERT_EQ(other.create_channel("final").status, 200);
  const json result = restore_backup(send_to_other({.kind = Kind::kGetBackup}).body);
  EXPECT_THAT(result["restored_channels"], IsEmpty());
  EXPECT_THAT(result["restored_nodes"], IsEmpty());
  cluster.run_for(3s);
  expect_key("final", "first");
}

TEST_F(StoreOrderTest, RefusesBackupWithoutCommonChannelOrNode) {
  create_channel("final");
  json backup = execute_request({.kind = Kind::kGetBackup});
  backup["channels"][0].update({{"name", "foreign"}, {"id", "7"}});
  for (json& node : backup["nodes"]) node["host"] = "other.example";
  const TestCluster::Reply reply =
      send_request({.kind = Kind::kRestoreBackup, .body = backup.dump()});
  ASSERT_EQ(reply.status, 400);
  EXPECT_EQ(reply.body["code"], "foreign_backup");
  backup["allow_foreign"] = true;
  EXPECT_THAT(restore_backup(backup)["restored_channels"], ElementsAre("foreign"));
}

TEST_F(StoreOrderTest, RefusesBackupThatNoControllerCanHaveWritten) {
  create_channel("final");
  create_channel("other");
  json valid = execute_request({.kind = Kind::kGetBackup});
  const json other_id = valid["channels"][1]["id"];
  valid["channels"].erase(1);
  valid["channels"][0].update({{"name", "restored"}, {"id", "7"}});
  const json logs(valid["channels"][0]["renditions"].size() + 1, json::object());
  json duplicate = valid["channels"][0];
  duplicate["name"] = "duplicate";
  for (const auto& [pointer, value, expected_text] :
       std::vector<std::tuple<std::string, json, std::string>>{
           {"/channels/0/merges/0", {{"number", 1}, {"logs", json::array()}}, "merges"},
           {"/channels/0/merges/0", {{"number", 0}, {"logs", logs}}, "merges"},
           {"/channels/0/id", other_id, "channel=other"},
           {"/channels/1", duplicate, "twice"},
           {"/channels/0/archives/0", {{"id", "7"}}, "archives"},
           {"/channels/0/generation", 4'000'000'000U, "generation"},
           {"/channels/0/codec", 9, "codec"},
           {"/channels/0/renditions/1/name", "source", "renditions"},
           {"/channels/0/membership/survivors", {"c9-n9"}, "survivors"}}) {
    json backup = valid;
    backup[json::json_pointer(pointer)] = value;
    const TestCluster::Reply reply =
        send_request({.kind = Kind::kRestoreBackup, .body = backup.dump()});
    ASSERT_EQ(reply.status, 400) << pointer;
    EXPECT_EQ(reply.body["code"], "bad_backup");
    EXPECT_THAT(reply.body["message"], HasSubstr(expected_text));
  }
  EXPECT_THAT(restore_backup(valid)["restored_channels"], ElementsAre("restored"));
  valid["channels"][0]["renditions"].erase(1);
  EXPECT_EQ(send_request({.kind = Kind::kRestoreBackup, .body = valid.dump()}).status, 400);
}

TEST_F(StoreOrderTest, RefusesBackupWithUnusableAddressKeyOrCounter) {
  create_channel("final");
  cluster.run_for(5s);  // Until its record says that it is on air.
  const json valid = execute_request({.kind = Kind::kGetBackup});
  const json candidate = valid["channels"][0]["renditions"][0]["candidates"][0];
  const std::string max_integer = std::to_string(UINT64_MAX);
  for (const auto& [pointer, value] : std::vector<std::pair<std::string, json>>{
           {"/nodes/-", valid["nodes"][0]},
           {"/nodes/0/id", "c1-controller"},
           {"/nodes/0/host", "a host\r\n"},
           {"/nodes/0/http_port", 65536},
           {"/nodes/0/cabinet_version", max_integer},
           {"/nodes/0/lifecycle_stamp/version", max_integer},
           {"/channels/0/stream_key_hash", ""},
           {"/channels/0/renditions/0/candidates/1", candidate},
           {"/channels/0/key_stamp/version", max_integer},
           {"/channels/0/end_count", UINT32_MAX},
           {"/channels/0/membership/number", max_integer}}) {
    json backup = valid;
    backup[json::json_pointer(pointer)] = value;
    EXPECT_EQ(send_request({.kind = Kind::kRestoreBackup, .body = backup.dump()}).status, 400)
        << pointer;
  }
  EXPECT_EQ(execute_request({.kind = Kind::kGetBackup}), valid);
}

TEST_F(StoreOrderTest, ControllersRestoreDeletionsThatEveryRunningNodeMissed) {
  for (const char* name : {"deleted", "recreated", "kept"}) create_channel(name);
  create_stale_nodes();
  for (const char* name : {"deleted", "recreated"}) delete_channel(name);
  create_channel("recreated", "second");
  cluster.run_for(2s);
  isolate_nodes("");
  cluster.set_store(MemoryStore(++store_id));  // The controllers keep their tombstones.
  cluster.run_for(
      1s);  // Until they have discarded the rest, which they would give the stale nodes.
  isolate_nodes("-n1");
  cluster.run_for(10s);
  execute_request({.kind = Kind::kAcceptStore});
  cluster.run_for(5s);
  for (const char* name : {"deleted", "recreated"}) {
    EXPECT_TRUE(cluster.get_stored_config(name).deleted()) << name;
    EXPECT_EQ(cluster.get_node("c1-n2").context->get_directory().find_channel(name), nullptr);
  }

  reconnect_nodes();
  expect_deleted("deleted");
  expect_key("recreated", "second");
  expect_key("kept", "first");
}

// The stale nodes reconnect while the controllers still have the recreated channel.
TEST_F(StoreOrderTest, StaleNodesThatReturnAsTheStoreIsLostReviveNoChannelOrKey) {
  for (const char* name : {"deleted", "recreated"}) create_channel(name);
  create_stale_nodes();
  for (const char* name : {"deleted", "recreated"}) delete_channel(name);
  create_channel("recreated", "second");
  cluster.run_for(2s);
  isolate_nodes("-n1");
  cluster.set_store(MemoryStore(++store_id));
  cluster.run_for(10s);
  execute_request({.kind = Kind::kAcceptStore});
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_stored_config("deleted").deleted());
  const Directory& directory = cluster.get_node("c1-n2").context->get_directory();
  EXPECT_EQ(directory.find_channel("deleted"), nullptr);
  const pb::ChannelConfig stored = cluster.get_stored_config("recreated");
  EXPECT_TRUE(stored.deleted() || stored.stream_key_hash() == hash_stream_key("second"));
  if (const pb::ChannelConfig* config = directory.find_channel("recreated")) {
    EXPECT_EQ(config->stream_key_hash(), hash_stream_key("second"));
  }

  reconnect_nodes();
  expect_deleted("deleted");
  expect_key("recreated", "second");
}

TEST_F(StoreOrderTest, TombstoneOfAnotherClusterDeletesNothing) {
  create_channel("final");
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  delete_channel("final");
  pb::ChannelConfig tombstone = cluster.get_stored_config("final");
  TombstoneCache own_cache;
  own_cache.add_tombstone(tombstone);
  EXPECT_NE(own_cache.find_tombstone(config), nullptr);
  tombstone.set_id(config.id() + 2);
  tombstone.set_generation(config.generation() + 1);
  TombstoneCache foreign_cache;
  foreign_cache.add_tombstone(tombstone);
  EXPECT_EQ(foreign_cache.find_tombstone(config), nullptr);
}

TEST_F(StoreOrderTest, StoreIsNotNewWhileCabinetOfAConfiguredControllerIsSilent) {
  create_channel("final");
  cluster.run_for(2s);
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.set_isolated(id, get_cabinet(id) == "c1");
    if (get_cabinet(id) != "c1") erase_node(id);
  }
  cluster.set_paused("c1-controller", true);
  replace_store();
  for (const bool is_paused : {true, false}) {
    cluster.set_paused("c1-controller", is_paused);
    cluster.run_for(is_paused ? 30s : 15s);
    EXPECT_EQ(send_request({.kind = Kind::kListChannels}).status, 503) << is_paused;
  }
  reconnect_nodes();
  expect_key("final", "first");
}

TEST_F(StoreOrderTest, RebuiltClusterDoesNotWaitForTheLostNodesOfARunningController) {
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.set_isolated(id, get_cabinet(id) == "c1");
    erase_node(id);
  }
  replace_store();
  cluster.run_for(35s);
  EXPECT_EQ(send_request({.kind = Kind::kListChannels}).status, 200);
}

TEST_F(StoreOrderTest, StoreIsNotNewIfOneControllerHasReadAChannel) {
  create_channel("final");
  cluster.run_for(2s);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, true);
  cluster.set_store(MemoryStore(++store_id));
  for (const char* id : {"c2-controller", "c3-controller"}) cluster.start_controller(id);
  cluster.run_for(5s);  // c1-controller discards its mirror, which would refill the erased nodes.
  for (const auto& [id, node] : cluster.get_nodes()) {
    if (get_cabinet(id) == "c1") continue;
    erase_node(id);
    cluster.set_isolated(id, false);
  }
  cluster.run_for(120s);
  for (const char* id : {"c1-controller", "c2-controller"}) {
    const TestCluster::Reply reply = send_request({.kind = Kind::kListChannels}, id);
    EXPECT_EQ(reply.status, 503) << id << reply.body;
  }
  reconnect_nodes();
  expect_key("final", "first");
}

TEST_F(StoreOrderTest, AcceptanceOfNewStoreReachesEveryController) {
  for (const auto& [id, node] : cluster.get_nodes()) erase_node(id);
  isolate_nodes("c1-n1");
  cluster.set_isolated("c1-n2", true);
  replace_store();
  cluster.run_for(10s);
  ASSERT_EQ(send_request({.kind = Kind::kListChannels}, "c1-controller").status, 503);
  execute_request({.kind = Kind::kAcceptStore});
  EXPECT_EQ(send_request({.kind = Kind::kListChannels}, "c1-controller").status, 200);
  cluster.start_controller("c2-controller");
  EXPECT_EQ(send_request({.kind = Kind::kListChannels}).status, 200);
}

TEST_F(StoreOrderTest, EmptyNodesDoNotProveThatClusterIsNew) {
  create_channel("final");
  cluster.run_for(2s);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, id != "c1-n1");
  erase_node("c1-n1");
  replace_store();
  cluster.run_for(30s);
  EXPECT_EQ(send_request({.kind = Kind::kGetBackup}).status, 503);
  EXPECT_EQ(send_request({.kind = Kind::kListChannels}).status, 503);
  std::optional<Resolution> resolution;
  cluster.get_node("c1-n1").agent->resolve_channel("final",
                                                   [&](Resolution value) { resolution = value; });
  cluster.run_for(2s);
  EXPECT_EQ(resolution, Resolution::kUnavailable);
  const std::string cue = R"({"id": "a", "duration_s": 30})";
  EXPECT_EQ(send_request({.kind = Kind::kAddCue, .channel = "final", .body = cue}).status, 503);

  // Three empty cabinets report 2 s before the intact nodes.
  for (const char* node_id : {"c2-n1", "c3-n1"}) {
    erase_node(node_id);
    cluster.set_isolated(node_id, false);
  }
  const RequestId request_id = cluster.start_request("c2-controller", {.kind = Kind::kGetBackup});
  cluster.run_for(2s);
  reconnect_nodes();
  const TestCluster::Reply reply = cluster.wait_for_reply(request_id);
  EXPECT_TRUE(reply.status == 503 || reply.body.contains("channels")) << reply.body;
  expect_key("final", "first");
}

TEST_F(StoreOrderTest, ConfirmedChangeSurvivesPowerLossThatAlsoTakesStore) {
  const auto lose_power_and_store = [&] {
    for (const auto& [id, node] : cluster.get_nodes()) cluster.start_node(id);
    replace_store();
    cluster.run_for(40s);
  };
  create_channel("final");
  lose_power_and_store();
  expect_key("final", "first");
  delete_channel("final");
  lose_power_and_store();
  expect_deleted("final");
}

TEST_F(StoreOrderTest, ConfirmsNoChangeThatOnlyOneCabinetHasSynced) {
  create_channel("final");
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.get_node(id).syncs_directory = get_cabinet(id) == "c1";
  }
  const TestCluster::Reply reply = send_request({.kind = Kind::kRotateKey, .channel = "final"});
  ASSERT_EQ(reply.status, 503);
  EXPECT_THAT(reply.body["message"], HasSubstr("two cabinets"));
}

TEST_F(StoreOrderTest, ConfirmsRotationOnlyOnceQuorumOfReplicasHasSyncedIt) {
  create_channel("final");
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  for (const int index : {0, 1}) cluster.set_isolated(membership.replicas(index), true);
  const TestCluster::Reply reply =
      send_request({.kind = Kind::kRotateKey, .channel = "final", .stream_key = "second"});
  ASSERT_EQ(reply.status, 503);
  EXPECT_THAT(reply.body["message"], HasSubstr("previous key"));

  cluster.set_isolated(membership.replicas(0), false);
  rotate_key("final", "third");
  for (const int index : {0, 2}) {
    EXPECT_THAT(cluster.get_node(membership.replicas(index)).snapshot,
                HasSubstr(hash_stream_key("third")));
  }
}

TEST_F(StoreOrderTest, DoesNotConfirmDeletionWhileTwoReplicasAreIsolated) {
  create_channel("final");
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  for (const int index : {0, 1}) cluster.set_isolated(membership.replicas(index), true);
  const TestCluster::Reply reply = send_request({.kind = Kind::kDeleteChannel, .channel = "final"});
  ASSERT_EQ(reply.status, 503);
  EXPECT_THAT(reply.body["message"], HasSubstr("may still accept its key"));
  EXPECT_TRUE(cluster.get_stored_config("final").deleted());
}

TEST_F(StoreOrderTest, ConfirmsDeletionOnceQuorumOfReplicasHasSyncedIt) {
  create_channel("final");
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  cluster.set_isolated(config.membership().replicas(0), true);
  execute_request({.kind = Kind::kDeleteChannel, .channel = "final"});
  for (const int index : {1, 2}) {
    const NodeId& node_id = config.membership().replicas(index);
    cluster.start_node(node_id);  // From what it has synced.
    EXPECT_TRUE(cluster.get_node(node_id).context->get_directory().has_tombstone(config.id()));
  }
}

TEST_F(StoreOrderTest, RebuiltStoreRepeatsKeyOfIdempotentRequest) {
  const ControlRequest request{
      .kind = Kind::kCreateChannel,
      .body = json{{"channel", "final"}, {"idempotency_key", "0123456789abcdef"}}.dump()};
  const json expected = execute_request(request);
  cluster.run_for(2s);
  replace_store();
  EXPECT_EQ(execute_request(request), expected);
}

TEST_F(StoreOrderTest, AcceptsStoreAlthoughOneUploadNeverFinishes) {
  create_channel("final");
  cluster.get_node("c4-n2").uploads = false;
  replace_store();
  cluster.run_for(20s);
  EXPECT_EQ(send_request({.kind = Kind::kAcceptStore}).status, 200);
}

TEST_F(StoreOrderTest, DescribesClusterAfterRestartWithoutStore) {
  cluster.set_store_available(false);
  cluster.restart_controllers();
  const TestCluster::Reply reply = send_request({.kind = Kind::kGetCluster});
  ASSERT_EQ(reply.status, 200);
  EXPECT_EQ(reply.body["store_available"], false);
}

class SingleNodeCabinetTest : public StoreOrderTest {
 protected:
  SingleNodeCabinetTest() : StoreOrderTest(9, 1) {}
};

TEST_F(SingleNodeCabinetTest, RecoversChannelOnceOperatorAcceptsLossOfMostCabinets) {
  create_channel("final");
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  int survivor_count = 0;
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.set_isolated(id, is_member(membership, id) || ++survivor_count > 3);
  }
  cluster.run_for(10s);
  execute_request({.kind = Kind::kAcceptStore});
  execute_request({.kind = Kind::kRecoverChannel, .channel = "final"});
  execute_request(
      {.kind = Kind::kSetLifecycle,
       .body = json{{"nodes", {membership.replicas(0)}}, {"lifecycle", "removing"}}.dump()});
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_stored_node(membership.replicas(0)).info().lifecycle(),
            pb::LIFECYCLE_REMOVED);
}

TEST_F(SingleNodeCabinetTest, AbortsNoJointPhaseThatAbsentReplicasMayHaveCompleted) {
  create_channel("final");
  const auto get_membership = [&] { return cluster.get_stored_config("final").membership(); };
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.get_node(id).activates = is_member(get_membership(), id);
  }
  cluster.set_isolated(get_membership().replicas(0), true);
  ASSERT_TRUE(cluster.wait_until([&] { return !get_membership().next_replicas().empty(); }, 60s));
  cluster.run_for(2s);
  const pb::Membership joint = get_membership();
  // Only the new set learns that the joint phase has ended.
  for (const auto& [id, node] : cluster.get_nodes()) {
    cluster.set_isolated(id, !contains_node(joint.next_replicas(), id));
    cluster.get_node(id).activates = true;
  }
  ASSERT_TRUE(cluster.wait_until([&] { return get_membership().next_replicas().empty(); }, 3s));
  for (const auto& [id, node] : cluster.get_nodes()) cluster.set_isolated(id, is_member(joint, id));
  replace_store();
  cluster.run_for(60s);
  reconnect_nodes();
  EXPECT_THAT(get_membership().replicas(), testing::ElementsAreArray(joint.next_replicas()));
}

TEST_F(SingleNodeCabinetTest, StoresOnBothSidesOfPartitionConfirmNoConflictingChanges) {
  create_channel("other");
  cluster.run_for(2s);
  const std::set<std::string> minority{"c1", "c4", "c5"};
  for (const auto& [id, node] : cluster.get_nodes()) {
    if (minority.contains(get_cabinet(id))) continue;
    for (const std::string& cabinet : minority) {
      cluster.cut_link(cabinet, get_cabinet(id));
      cluster.cut_link(get_cabinet(id), cabinet);
    }
  }
  cluster.start_second_store(store_id, {"c2-controller", "c3-controller"});
  cluster.run_for(20s);
  // The minority's nodes have not uploaded to the second store.
  EXPECT_EQ(cluster.wait_for_reply(cluster.start_creation("final", "c2-controller")).status, 503);
  execute_request({.kind = Kind::kAcceptStore});
  create_channel("final");
  EXPECT_EQ(cluster.create_channel("final").status, 503);
}

TEST(DirectoryIdTest, KeepsIdThatPassesFromArchiveToChannel) {
  pb::ChannelConfig original;
  original.set_name("final");
  original.set_id(1);
  original.set_version(3);
  pb::ChannelConfig recovered = original;
  recovered.set_id(3);
  recovered.set_version(2);
  recovered.add_archives()->set_id(original.id());
  Directory directory;
  ASSERT_TRUE(directory.update_channel(recovered));
  ASSERT_TRUE(directory.update_channel(original));
  ASSERT_NE(directory.find_channel(original.id()), nullptr);
  EXPECT_EQ(directory.find_channel(original.id())->name(), "final");
}

TEST(DirectoryIdTest, RefusesIdOfAnotherChannel) {
  pb::ChannelConfig config;
  config.set_name("final");
  config.set_id(1);
  config.set_version(1);
  Directory directory;
  ASSERT_TRUE(directory.update_channel(config));
  config.set_name("other");
  EXPECT_FALSE(directory.update_channel(config));
  config.set_id(3);
  config.add_archives()->set_id(1);
  EXPECT_FALSE(directory.update_channel(config));
  EXPECT_EQ(directory.find_channel(ChannelId{1})->name(), "final");
}

}  // namespace
}  // namespace vmesh::control

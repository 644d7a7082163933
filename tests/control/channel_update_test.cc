#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

using Kind = ControlRequest::Kind;
using nlohmann::json;
using testing::HasSubstr;

class ChannelUpdateTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(cluster.create_channel("final").status, 200); }

  TestCluster::Reply send_request(const ControlRequest& request) {
    return cluster.wait_for_reply(cluster.start_request("c2-controller", request));
  }
  static ControlRequest create_update(const json& body, const std::string& etag = {}) {
    return {
        .kind = Kind::kUpdateChannel, .channel = "final", .body = body.dump(), .if_match = etag};
  }
  // Repeats the request after each 503, as a client does, and returns the body of a 200.
  json execute_request(const ControlRequest& request) {
    TestCluster::Reply reply = send_request(request);
    for (int retry_count = 0; reply.status == 503 && retry_count < 5; ++retry_count)
      reply = send_request(request);
    EXPECT_EQ(reply.status, 200) << reply.body;
    return reply.body;
  }
  json update_channel(const json& body) { return execute_request(create_update(body)); }
  json list_names(const std::string& query) {
    json names = json::array();
    const json page = execute_request({.kind = Kind::kListChannels, .query = query});
    for (const json& channel : page.at("channels")) names.push_back(channel.at("channel"));
    return names;
  }
  // Isolates exactly the nodes whose id ends with `suffix`.
  void isolate_nodes(std::string_view suffix) {
    for (const auto& [id, node] : cluster.get_nodes())
      cluster.set_isolated(id, id.ends_with(suffix));
  }
  void replace_store() {
    cluster.set_store(MemoryStore(2));
    cluster.restart_controllers();
  }

  TestCluster cluster{4, 2, 3};
};

TEST_F(ChannelUpdateTest, ChangesOnlyTheNamedSettingsAndNullSelectsTheDefault) {
  const pb::ChannelConfig created = cluster.get_stored_config("final");
  update_channel(
      {{"priority", "high"}, {"transcoding", "on_demand"}, {"transcode_min_viewers", 7}});
  const json settings = update_channel({{"suspended", true}, {"transcoding", nullptr}});
  EXPECT_EQ(settings["priority"], "high");
  EXPECT_EQ(settings["transcoding"], "always");
  EXPECT_EQ(settings["transcode_min_viewers"], 7);
  const pb::ChannelConfig updated = cluster.get_stored_config("final");
  EXPECT_TRUE(updated.suspended());
  EXPECT_EQ(updated.id(), created.id());
  EXPECT_EQ(updated.stream_key_hash(), created.stream_key_hash());
}

TEST_F(ChannelUpdateTest, RefusesNullForPlaybackAndSuspendedAndChangesNothing) {
  const json before = update_channel({{"playback", "signed"}, {"suspended", true}});
  for (const std::string field : {"playback", "suspended"}) {
    const TestCluster::Reply reply =
        send_request(create_update({{field, nullptr}, {"priority", "high"}}));
    EXPECT_EQ(reply.status, 400);
    EXPECT_THAT(reply.body.dump(), HasSubstr(field + "=null"));
  }
  EXPECT_EQ(update_channel(json::object())["etag"], before["etag"]);
  const json after = update_channel({{"playback", "public"}, {"suspended", false}});
  EXPECT_EQ(after["playback"], "public");
  EXPECT_EQ(after["suspended"], false);
}

TEST_F(ChannelUpdateTest, OneOfTwoUpdatesWithOneEtagSucceedsAlthoughWriteResultsAreLost) {
  const std::string etag = update_channel(json::object())["etag"];
  cluster.set_write_results_lost(true);
  const RequestId high =
      cluster.start_request("c1-controller", create_update({{"priority", "high"}}, etag));
  const RequestId low =
      cluster.start_request("c2-controller", create_update({{"priority", "low"}}, etag));
  const int high_status = cluster.wait_for_reply(high).status;
  EXPECT_THAT((std::vector{high_status, cluster.wait_for_reply(low).status}),
              testing::UnorderedElementsAre(200, 412));
  EXPECT_EQ(cluster.get_stored_config("final").priority(),
            high_status == 200 ? pb::PRIORITY_HIGH : pb::PRIORITY_LOW);
}

TEST_F(ChannelUpdateTest, EtagSurvivesARepairButNoNewCreation) {
  const std::string etag = update_channel(json::object())["etag"];
  cluster.set_isolated(cluster.get_stored_config("final").membership().replicas(0), true);
  ASSERT_TRUE(
      cluster.wait_until([&] { return cluster.get_event_count("replica_replaced") > 0; }, 120s));
  EXPECT_EQ(send_request(create_update(json::object(), etag)).status, 200);
  execute_request({.kind = Kind::kDeleteChannel, .channel = "final"});
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  EXPECT_EQ(send_request(create_update({{"priority", "low"}}, etag)).body["code"],
            "precondition_failed");
}

TEST_F(ChannelUpdateTest, OutdatedEtagPreventsADeletionAnEndAndARotation) {
  const std::string outdated = update_channel(json::object())["etag"];
  const std::string current = update_channel({{"priority", "high"}})["etag"];
  const pb::ChannelConfig before = cluster.get_stored_config("final");
  for (const Kind kind : {Kind::kEndBroadcast, Kind::kRotateKey, Kind::kDeleteChannel}) {
    EXPECT_EQ(send_request({.kind = kind, .channel = "final", .if_match = outdated}).status, 412);
  }
  const pb::ChannelConfig after = cluster.get_stored_config("final");
  EXPECT_EQ(after.stream_key_hash(), before.stream_key_hash());
  EXPECT_EQ(after.end_count(), before.end_count());
  execute_request(
      {.kind = Kind::kDeleteChannel, .channel = "final", .if_match = outdated + ",\t" + current});
  EXPECT_TRUE(cluster.get_stored_config("final").deleted());
}

TEST_F(ChannelUpdateTest, SuspensionIsNotConfirmedWithoutAQuorumOfReplicas) {
  const pb::Membership membership = cluster.get_stored_config("final").membership();
  for (const int index : {0, 1})
    cluster.get_node(membership.replicas(index)).syncs_directory = false;
  EXPECT_EQ(send_request(create_update({{"priority", "low"}})).status, 200);
  const TestCluster::Reply reply = send_request(create_update({{"suspended", true}}));
  EXPECT_EQ(reply.status, 503);
  EXPECT_THAT(reply.body["message"], HasSubstr("etcd has the update"));
}

TEST_F(ChannelUpdateTest, AnotherControllerFinishesAChangeOfTheLadder) {
  cluster.start_request("c2-controller", create_update({{"low_latency", true}}));
  const auto is_initialized = [&] { return cluster.get_stored_config("final").initialized(); };
  ASSERT_TRUE(cluster.wait_until([&] { return !is_initialized(); }, 5s));
  cluster.set_paused("c2-controller", true);
  ASSERT_TRUE(cluster.wait_until(is_initialized, 10s));
  EXPECT_EQ(cluster.get_stored_config("final").generation(), 1);
  EXPECT_TRUE(cluster.get_stored_config("final").low_latency());
}

TEST_F(ChannelUpdateTest, OnlyARecoveryGivesUpTheReplicasThatMustEndThePreviousLadder) {
  const pb::ChannelConfig previous = cluster.get_stored_config("final");
  cluster.start_request("c2-controller", create_update({{"low_latency", true}}));
  const auto is_initialized = [&] { return cluster.get_stored_config("final").initialized(); };
  ASSERT_TRUE(cluster.wait_until([&] { return !is_initialized(); }, 5s));
  for (const int index : {0, 1})
    cluster.get_node(previous.membership().replicas(index)).lost_channels = {previous.id()};
  EXPECT_FALSE(cluster.wait_until(is_initialized, 90s));
  EXPECT_EQ(execute_request({.kind = Kind::kRecoverChannel, .channel = "final"})["generation"], 1);
  EXPECT_TRUE(is_initialized());
}

TEST_F(ChannelUpdateTest, RestoreUndoesNoUpdate) {
  update_channel({{"priority", "high"}});
  const json backup = execute_request({.kind = Kind::kGetBackup});
  update_channel({{"priority", "normal"}, {"suspended", true}});
  execute_request({.kind = Kind::kRestoreBackup, .body = backup.dump()});
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_stored_config("final").priority(), pb::PRIORITY_NORMAL);
  EXPECT_TRUE(cluster.get_stored_config("final").suspended());
}

TEST_F(ChannelUpdateTest, UpdatesOfTwoHistoriesAreMergedBySettingEvenIfTheClockWentBack) {
  cluster.run_for(2s);
  isolate_nodes("-n2");
  cluster.run_for(10s);
  update_channel({{"transcoding", "on_demand"}, {"priority", "high"}});
  // A rebuilt store hears only the nodes that missed that update.
  isolate_nodes("-n1");
  cluster.set_clock_offset(-1h);
  replace_store();
  cluster.run_for(20s);
  ASSERT_EQ(update_channel({{"priority", "normal"}, {"transcode_min_viewers", 3}})["transcoding"],
            "always");
  isolate_nodes("none");
  cluster.run_for(20s);
  for (const auto& [id, node] : cluster.get_nodes()) {
    const pb::ChannelConfig& config = *node.context->get_directory().find_channel("final");
    EXPECT_EQ(config.transcoding(), pb::TRANSCODING_ON_DEMAND) << id;
    EXPECT_EQ(config.priority(), pb::PRIORITY_NORMAL) << id;
    EXPECT_EQ(config.transcode_min_viewers(), 3) << id;
  }
}

TEST_F(ChannelUpdateTest, NewChannelInheritsNoSettingOfADeletedOneFromABackup) {
  update_channel({{"suspended", true}});
  const json backup = execute_request({.kind = Kind::kGetBackup});
  cluster.set_clock_offset(-1h);
  execute_request({.kind = Kind::kDeleteChannel, .channel = "final"});
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  execute_request({.kind = Kind::kRestoreBackup, .body = backup.dump()});
  EXPECT_FALSE(cluster.get_stored_config("final").suspended());
}

TEST_F(ChannelUpdateTest, PagesAndFiltersByState) {
  for (const char* name : {"a1", "a2", "b1"}) ASSERT_EQ(cluster.create_channel(name).status, 200);
  update_channel({{"suspended", true}});
  EXPECT_EQ(list_names("state=suspended"), json({"final"}));
  EXPECT_EQ(list_names("state=off_air&cursor=a2"), json({"a2", "b1"}));
  EXPECT_EQ(list_names("state=off_air&prefix=a&limit=1"), json({"a1"}));
  EXPECT_EQ(list_names("state=live"), json::array());
  execute_request({.kind = Kind::kDeleteChannel, .channel = "final"});
  EXPECT_EQ(list_names("state=suspended"), json::array());
}

TEST_F(ChannelUpdateTest, ChannelWithoutReplicasIsStalledAndKeepsItsSettings) {
  update_channel({{"priority", "high"}});
  const json channel = execute_request({.kind = Kind::kGetChannel, .channel = "final"});
  EXPECT_EQ(channel["state"], "stalled");  // The stand-ins answer no status request.
  EXPECT_EQ(channel["priority"], "high");
}

}  // namespace
}  // namespace vmesh::control

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;

// Renditions "high" and "low" need one core each. Every rendition has candidates x and y.
class ChannelStatusTest : public testing::Test, public ScriptedCluster {
 protected:
  void start_stream(double cores = 4) {
    for (const char* name : {"high", "low"}) {
      pb::RenditionConfig& rendition = *config.add_renditions();
      rendition.set_name(name);
      rendition.set_cpu_us_per_frame(1'000'000 / kFps);
    }
    for (const char* node_id : {"x", "y"}) {
      nodes[node_id].settings.self.set_cores(node_id[0] == 'x' ? cores : cores - 1);
      for (auto& rendition : *config.mutable_renditions()) rendition.add_candidates(node_id);
    }
    start_cluster();
    send_hello("d");
    send_frames(30);
  }

  Json show_channel() {
    deliver_input("z", ChannelStatusRequest{1, "live"});
    send_frames(10);
    return Json::parse(nodes["z"].admin_response.json);
  }

  // Returns the state, then the code of each problem.
  std::vector<std::string> list_diagnosis() {
    const Json channel = show_channel();
    std::vector<std::string> items = {channel["state"].get<std::string>()};
    for (const Json& problem : channel["problems"]) items.push_back(problem["code"]);
    return items;
  }
};

TEST_F(ChannelStatusTest, ReportsNoProblemWhileLiveOrOffAir) {
  start_stream();
  EXPECT_THAT(list_diagnosis(), ElementsAre("live"));
  send_ingest(ingest::kEnd);
  advance_time(5s);
  EXPECT_THAT(list_diagnosis(), ElementsAre("off_air"));
}

TEST_F(ChannelStatusTest, NamesEachReplicaThatQuorumLacks) {
  start_stream();
  nodes["a"].core.reset();
  EXPECT_THAT(list_diagnosis(), ElementsAre("live", "replica_unreachable"));
  start_node("b");
  EXPECT_THAT(list_diagnosis(),
              ElementsAre("stalled", "replica_unreachable", "replica_reconciling", "no_quorum"));
}

TEST_F(ChannelStatusTest, NamesIngestWhileOneReplicaHasJustReturnedAndAnotherDoesNotAnswer) {
  start_stream();
  drop_filter = [](const NodeId& source, const SendMessage& send) {
    return (source == "b" && send.destination == "z") || (source == "d" && send.destination == "c");
  };
  send_frames(10);
  const Json channel = show_channel();
  EXPECT_EQ(channel["ingest"], "d");
  EXPECT_EQ(channel["state"], "live");
}

TEST_F(ChannelStatusTest, WaitsForALateReplyWhileAnotherReplicaReconciles) {
  start_stream();
  bool is_late = true;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    return (is_late && source == "b" && send.destination == "z") ||
           send.message.log().has_reconcile_reply();
  };
  start_node("c");
  deliver_input("z", ChannelStatusRequest{1, "live"});
  send_frames(3);
  is_late = false;
  send_frames(3);
  const Json channel = Json::parse(nodes["z"].admin_response.json);
  EXPECT_EQ(channel["ingest"], "d");
  EXPECT_EQ(channel["state"], "live");
}

TEST_F(ChannelStatusTest, DistinguishesFullDisksFromLostQuorum) {
  start_stream();
  for (const char* node_id : {"a", "b"}) deliver_input(node_id, ResourceSample{1000});
  EXPECT_THAT(list_diagnosis(),
              ElementsAre("stalled", "replica_disk", "replica_disk", "no_disk_space"));
}

TEST_F(ChannelStatusTest, DistinguishesSilentFromDisconnectedBroadcaster) {
  start_stream();
  advance_time(3s);
  EXPECT_THAT(list_diagnosis(), ElementsAre("stalled", "broadcaster_silent"));
  nodes["d"].core.reset();
  advance_time(3s);
  EXPECT_THAT(list_diagnosis(), ElementsAre("stalled", "broadcaster_gone"));
}

TEST_F(ChannelStatusTest, GivesCauseAndTimeOfEndAndNoLiveRendition) {
  start_stream();
  EXPECT_TRUE(show_channel()["last_end"].is_null());
  deliver_input("d", ResourceSample{.unix_time_ms = 1'000'000});
  send_ingest(ingest::kEnd);
  advance_time(1s);
  const Json channel = show_channel();
  EXPECT_EQ(channel["last_end"]["cause"], "broadcaster_ended");
  EXPECT_NEAR(channel["last_end"]["unix_time_ms"].get<double>(), 1'000'000, 100);
  for (const Json& rendition : channel["renditions"]) EXPECT_EQ(rendition["state"], "off_air");
  EXPECT_EQ(channel["controller_answers"], false);
}

TEST_F(ChannelStatusTest, NamesSilenceAsCauseOfEnd) {
  start_stream();
  advance_time(12s);
  EXPECT_EQ(show_channel()["last_end"]["cause"], "broadcaster_silent");
}

TEST_F(ChannelStatusTest, NamesLostIngestNodeAsCauseOfEnd) {
  start_stream();
  nodes["d"].core.reset();
  advance_time(14s);
  EXPECT_EQ(show_channel()["last_end"]["cause"], "ingest_lost");
}

TEST_F(ChannelStatusTest, MeasuresFailoverFromLastRenewal) {
  start_stream();
  EXPECT_TRUE(show_channel()["epoch_changes"][0]["duration_ms"].is_null());
  const Duration lease_duration = nodes["x"].settings.lease_duration;
  nodes["x"].core.reset();
  send_frames(60);
  const Json changes = show_channel()["epoch_changes"];
  const auto change = std::find_if(changes.begin(), changes.end(), [](const Json& entry) {
    return entry["cause"] == "lease_expired";
  });
  ASSERT_NE(change, changes.end());
  EXPECT_NEAR(change->at("duration_ms").get<double>(), to_seconds(lease_duration) * 1000, 100);
}

TEST_F(ChannelStatusTest, FailoverIncludesThePauseOfTwoReplicas) {
  start_stream();
  std::vector<std::pair<NodeId, PeerMessage>> queue;
  const auto is_paused = [](const NodeId& node_id) { return node_id == "a" || node_id == "b"; };
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (is_paused(source)) return true;
    if (is_paused(send.destination))
      queue.emplace_back(send.destination, PeerMessage{source, send.message});
    return is_paused(send.destination);
  };
  send_frames(8 * kFps);
  drop_filter = nullptr;
  for (auto& [node_id, message] : queue) deliver_input(node_id, std::move(message));
  advance_time(2s);
  const Json changes = show_channel()["epoch_changes"];
  int failover_count = 0;
  for (const Json& change : changes) {
    if (change["rendition"].is_null() || change["duration_ms"].is_null()) continue;
    ++failover_count;
    EXPECT_NEAR(change["duration_ms"].get<double>(), 8500, 1000) << change;
  }
  EXPECT_EQ(failover_count, 3) << changes;
}

TEST_F(ChannelStatusTest, EndOfARefusedSessionHasItsCodeAndTheNextOneHasNone) {
  start_stream();
  send_ingest(ingest::kError, R"({"code":"unsupported_codec","message":"MP3"})");
  send_ingest(ingest::kEnd);
  EXPECT_EQ(show_channel()["last_end"]["refusal_code"], "unsupported_codec");
  send_hello("d", create_hello(2, 1));
  send_frames(3);
  send_ingest(ingest::kEnd);
  EXPECT_FALSE(show_channel()["last_end"].contains("refusal_code"));
  send_hello("d", create_hello(3, 1));
  send_frames(3);
  send_ingest(ingest::kAck);
  advance_time(14s);
  EXPECT_EQ(show_channel()["last_end"]["refusal_code"], "bad_message");
}

TEST_F(ChannelStatusTest, ExplainsShedRendition) {
  start_stream(1.5);
  EXPECT_THAT(list_diagnosis(), ElementsAre("shed", "cpu_overload"));
}

TEST_F(ChannelStatusTest, ExplainsRenditionsWithoutCandidates) {
  start_stream();
  isolated_nodes = {"x", "y"};
  send_frames(10);
  EXPECT_THAT(list_diagnosis(), ElementsAre("stalled", "no_primary", "no_primary", "no_primary"));
}

TEST_F(ChannelStatusTest, ListsNewestEpochChangeFirstAfterReplicasRestart) {
  start_stream();
  deliver_input("y", ResourceSample{.unix_time_ms = 5000});
  nodes["x"].core.reset();
  send_frames(10);
  for (const char* node_id : {"a", "b", "c"}) start_node(node_id);
  send_frames(3);
  const Json changes = show_channel()["epoch_changes"];
  ASSERT_EQ(changes.size(), 7);  // The frame log has one.
  EXPECT_EQ(changes[0]["cause"], "lease_expired");
  EXPECT_EQ(changes[0]["previous_holder"], "x");
  EXPECT_EQ(changes[0]["holder"], "y");
  EXPECT_EQ(changes[0]["sequence"], 1);
  EXPECT_NEAR(changes[0]["unix_time_ms"].get<double>(), 5700, 100);
}

TEST_F(ChannelStatusTest, AnswersUnavailableWhenChannelIsRecoveredDuringQuery) {
  start_stream();
  isolated_nodes = {"a", "b", "c"};
  deliver_input("z", ChannelStatusRequest{1, "live"});
  config.add_archives()->set_id(config.id());
  config.set_id(kChannelId + 1);
  config.set_generation(1);
  publish_config();
  advance_time(20ms);
  EXPECT_EQ(nodes["z"].admin_response.status, 503);
  EXPECT_THAT(nodes["z"].admin_response.json, testing::HasSubstr("new generation"));

  deliver_input("z", ChannelStatusRequest{2, "live@0"});
  EXPECT_EQ(nodes["z"].admin_response.status, 404);
}

}  // namespace
}  // namespace vmesh::test

#include "control/agent.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/test_cluster.h"

namespace vmesh::control {
namespace {

using testing::ElementsAre;

std::optional<Resolution> resolve_within_one_second(TestCluster& cluster, const NodeId& node_id,
                                                    const std::string& name) {
  auto result = std::make_shared<std::optional<Resolution>>();
  cluster.get_node(node_id).agent->resolve_channel(
      name, [result](Resolution resolution) { *result = resolution; });
  std::ignore = cluster.wait_until([&] { return result->has_value(); }, 1s);
  return *result;
}

TEST(AgentTest, SynchronizesDirectoryOfSeveralPagesAfterLosingItsDisk) {
  constexpr std::size_t kChannelCount = 600;
  TestCluster cluster(3, 1, 1);
  RequestId request_id = 0;
  for (std::size_t index = 0; index < kChannelCount; ++index) {
    request_id = cluster.start_creation(std::to_string(index));
  }
  ASSERT_EQ(cluster.wait_for_reply(request_id).status, 200);
  cluster.run_for(1s);
  TestCluster::Node& node = cluster.get_node("c1-n1");
  node.snapshot = "corrupt";
  cluster.start_node("c1-n1");
  EXPECT_FALSE(node.agent->is_registered());
  cluster.run_for(100ms);
  EXPECT_TRUE(node.agent->is_registered());
  EXPECT_EQ(node.context->get_directory().get_channels().size(), kChannelCount);
}

TEST(AgentTest, IgnoresPushThatChangesRenditionCountOfKnownChannel) {
  TestCluster cluster(3, 1, 1);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(2s);
  const pb::ChannelConfig config = cluster.get_stored_config("final");
  pb::Message message;
  pb::ChannelConfig& update = *message.mutable_control()->mutable_push()->add_channels() = config;
  update.set_version(config.version() + 1);
  update.mutable_renditions()->RemoveLast();
  TestCluster::Node& node = cluster.get_node("c1-n1");
  node.agent->handle_message("c1-controller", message);
  EXPECT_EQ(node.context->get_directory().find_channel("final")->renditions_size(),
            config.renditions_size());
}

TEST(AgentTest, KeepsOnlyUsedDirectoryEntriesParsed) {
  TestCluster cluster(3, 1, 1);
  ASSERT_EQ(cluster.create_channel("used").status, 200);
  ASSERT_EQ(cluster.create_channel("unused").status, 200);
  cluster.run_for(2s);
  Directory& directory = cluster.get_node("c1-n1").context->get_directory();
  directory.release_unused_entries();
  ASSERT_NE(directory.find_channel("used"), nullptr);
  directory.release_unused_entries();
  EXPECT_TRUE(directory.get_channels().at("used").is_parsed());
  EXPECT_FALSE(directory.get_channels().at("unused").is_parsed());

  const pb::ChannelConfig expected = cluster.get_stored_config("unused");
  EXPECT_EQ(directory.find_channel(expected.id())->SerializeAsString(),
            expected.SerializeAsString());
}

TEST(AgentTest, RestartsFromSnapshotWithoutControllers) {
  TestCluster cluster(3, 2, 1);
  ASSERT_EQ(cluster.create_channel("final").status, 200);
  cluster.run_for(3s);
  const int save_count = cluster.get_node("c2-n2").save_count;
  cluster.set_paused("c1-controller", true);
  cluster.start_node("c2-n2");
  EXPECT_TRUE(cluster.get_node("c2-n2").agent->is_registered());
  EXPECT_EQ(resolve_within_one_second(cluster, "c2-n2", "final"), Resolution::kFound);
  EXPECT_EQ(resolve_within_one_second(cluster, "c2-n2", "other"), Resolution::kUnavailable);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_node("c2-n2").save_count, save_count);
}

TEST(AgentTest, SavesBytesInProportionToChangesAndRestartsFromThem) {
  constexpr int kChannelCount = 300;
  TestCluster cluster(3, 1, 1);
  for (int index = 0; index < kChannelCount; ++index) {
    ASSERT_EQ(cluster.create_channel(std::to_string(index)).status, 200);
  }
  cluster.run_for(35s);
  const TestCluster::Node& node = cluster.get_node("c1-n1");
  EXPECT_GE(node.save_count, kChannelCount);
  EXPECT_LE(node.saved_byte_count, 10 * node.snapshot.size());
  const std::uint64_t checksum = node.context->get_directory().get_checksum();
  cluster.start_node("c1-n1");
  EXPECT_EQ(node.context->get_directory().get_checksum(), checksum);
}

TEST(AgentTest, ResolvesNewChannelAtEveryNodeWhileOneControllerIsDown) {
  TestCluster cluster(6, 2, 3);
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    ASSERT_EQ(cluster.create_channel(node_id).status, 200);
    cluster.set_isolated("c2-controller", true);
    EXPECT_EQ(resolve_within_one_second(cluster, node_id, node_id), Resolution::kFound);
    EXPECT_EQ(resolve_within_one_second(cluster, node_id, "other"), Resolution::kUnknown);
    cluster.set_isolated("c2-controller", false);
  }
}

TEST(AgentTest, ReportsToFewControllersWhileStoreIsDownAndThenReturns) {
  constexpr int kControllerCount = 20;
  TestCluster cluster(kControllerCount, 1, kControllerCount);
  std::ignore = cluster.take_report_counts();
  cluster.run_for(10s);
  const std::map<NodeId, int> steady_counts = cluster.take_report_counts();
  cluster.set_store_available(false);
  cluster.run_for(30s);
  EXPECT_LE(cluster.get_node("c1-n1").contacted_ids.size(), kControllerCount / 2);

  cluster.set_store_available(true);
  cluster.run_for(15s);
  std::ignore = cluster.take_report_counts();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.take_report_counts().size(), steady_counts.size());
  EXPECT_EQ(cluster.get_event_count("node_down"), 0);
}

// Returns how many of 25 silent controllers an agent contacts in `duration`.
std::size_t count_contacted_controllers(bool accept_connections, Duration duration) {
  Settings settings{.self = create_node_info(1, 1)};
  for (int index = 0; index < 25; ++index) {
    settings.controllers.emplace_back().set_id("controller" + std::to_string(index));
  }
  Context context(settings, 1, {});
  Agent agent(context, {}, [] { return pb::NodeReport(); });
  std::set<NodeId> contacted_ids;
  for (MonotonicTime time; time.time_since_epoch() < duration; time += 50ms) {
    context.set_time(time);
    agent.handle_tick();
    for (const Effect& effect : context.take_effects()) {
      const auto* send = std::get_if<SendMessage>(&effect);
      if (send != nullptr && contacted_ids.insert(send->destination).second && accept_connections) {
        agent.handle_handshake(send->destination);
      }
    }
  }
  return contacted_ids.size();
}

TEST(AgentTest, SearchesAllLostControllersButContactsFewOverloadedOnes) {
  EXPECT_EQ(count_contacted_controllers(false, 3s), 25U);
  EXPECT_LE(count_contacted_controllers(true, 20s), 5U);
}

TEST(AgentTest, NeverConfirmsAbsenceWhileStoreIsDown) {
  TestCluster cluster(3, 1, 2);
  cluster.set_store_available(false);
  EXPECT_EQ(resolve_within_one_second(cluster, "c1-n1", "other"), Resolution::kUnavailable);
}

TEST(AgentTest, ReturnsToPreferredControllerAfterFailover) {
  TestCluster cluster(12, 2, 3);
  const auto count_reports = [&] {
    std::ignore = cluster.take_report_counts();
    cluster.run_for(1s);
    return cluster.take_report_counts();
  };
  const std::map<NodeId, int> normal_counts = count_reports();
  ASSERT_EQ(normal_counts.size(), 3);
  cluster.set_isolated("c1-controller", true);
  cluster.run_for(1500ms);
  std::map<NodeId, int> counts = count_reports();
  EXPECT_EQ(counts["c2-controller"] + counts["c3-controller"], 24);
  cluster.set_isolated("c1-controller", false);
  cluster.run_for(12s);
  EXPECT_EQ(count_reports(), normal_counts);
}

class ChannelLookupTest : public testing::Test {
 protected:
  static Settings create_settings() {
    Settings settings;
    settings.controllers.emplace_back().set_id("controller");
    return settings;
  }
  void resolve_channel(const std::string& name) {
    lookup.resolve_channel(name, [&](Resolution resolution) { results.push_back(resolution); });
  }
  // Answers the only request that was sent.
  void answer_unknown() {
    const std::vector<Effect> effects = context.take_effects();
    ASSERT_EQ(effects.size(), 1);
    const auto& request = std::get<SendMessage>(effects[0]).message.control().lookup_request();
    pb::LookupResponse response;
    response.set_name(request.name());
    response.set_token(request.token());
    lookup.handle_response(response);
  }

  Context context{create_settings(), 1, {}};
  ControllerSelector controllers{context};
  ChannelLookup lookup{context, controllers};
  std::vector<Resolution> results;
};

TEST_F(ChannelLookupTest, SharesOnlyRequestsSentAfterTheCall) {
  for (int call = 0; call < 3; ++call) resolve_channel("final");
  answer_unknown();
  EXPECT_THAT(results, ElementsAre(Resolution::kUnknown));
  answer_unknown();
  EXPECT_EQ(results.size(), 3);
}

TEST_F(ChannelLookupTest, RefusesAtOnceBeyondNameLimit) {
  for (int index = 0; index < 257; ++index) resolve_channel(std::to_string(index));
  EXPECT_THAT(results, ElementsAre(Resolution::kUnavailable));
}

}  // namespace
}  // namespace vmesh::control

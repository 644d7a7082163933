#include "delivery/serving/steering.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "delivery/test_network.h"

namespace vmesh::delivery {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::Key;
using testing::StartsWith;

// The viewer's playlist lists c0-n0 and then c1-n0, which is the steering server.
class SteeringTest : public testing::Test {
 protected:
  template <typename Change>
  void change_node(const NodeId& node_id, Change change) {
    pb::NodeInfo node = *context.get_directory().find_node(node_id);
    change(node);
    node.set_version(node.version() + 1);
    context.get_directory().update_node(node);
  }

  void add_node(const std::string& cabinet) {
    pb::NodeInfo node = *context.get_directory().find_node("c2-n0");
    node.set_id(cabinet + "-n0");
    node.set_cabinet(cabinet);
    context.get_directory().update_node(node);
  }

  void suppress_node(const NodeId& node_id) {
    change_node(node_id, [](pb::NodeInfo& node) { node.set_suppressed(true); });
  }

  ViewerResponse request_steering(const std::string& query) {
    return create_steering_response(*cache.add_channel("final", plan).nodes, *plan,
                                    {.channel = "final", .query = query}, context.generate_token());
  }

  Json get_manifest(const std::string& pathway) {
    return Json::parse(*request_steering("listed=c0-n0.c1-n0&_HLS_pathway=" + pathway).body);
  }

  TestNetwork network{3, 1};
  Context& context = network.get_node("c1-n0").context;
  SteeringCache cache{context};
  std::shared_ptr<SteeringPlan> plan = std::make_shared<SteeringPlan>();
};

TEST_F(SteeringTest, ChangeOfNodeStopOrDeletionWithdrawsSnapshot) {
  EXPECT_EQ(cache.find_snapshot(), nullptr);
  const SteeringSnapshot& snapshot = cache.add_channel("final", plan);
  EXPECT_EQ(&cache.add_channel("final", plan), &snapshot);
  suppress_node("c0-n0");
  EXPECT_EQ(cache.find_snapshot(), nullptr);
  EXPECT_THAT(cache.add_channel("other", plan).channels, ElementsAre(Key("other")));
  EXPECT_THAT(cache.add_channel("final", plan).channels, ElementsAre(Key("final"), Key("other")));
  context.begin_stop();
  EXPECT_EQ(cache.find_snapshot(), nullptr);
  EXPECT_FALSE(cache.add_channel("other", plan).nodes->find_node("c1-n0")->is_available);
  cache.add_channel("final", plan);

  pb::ChannelConfig config = *context.get_directory().find_channel("final");
  config.set_version(config.version() + 1);
  config.set_deleted(true);
  ASSERT_TRUE(context.get_directory().update_channel(config));
  EXPECT_EQ(cache.find_snapshot(), nullptr);
  EXPECT_THAT(cache.add_channel("other", plan).channels, ElementsAre(Key("other")));
}

TEST_F(SteeringTest, KeepsViewerOnHealthyNode) {
  const Json expected = {
      {"VERSION", 1},
      {"TTL", 5},
      {"RELOAD-URI",
       "http://c1-n0:8080/live/final/steering.json?listed=c0-n0.c1-n0&previous=c0-n0"},
      {"PATHWAY-PRIORITY", {"c0-n0", "c1-n0"}}};
  EXPECT_EQ(get_manifest("c0-n0"), expected);
  EXPECT_EQ(get_manifest("%22c0-n0%22&_HLS_throughput=5"), expected);
  EXPECT_EQ(get_manifest(""), expected);
}

TEST_F(SteeringTest, MovesViewerOfSuppressedNodeAndClonesNewBackup) {
  suppress_node("c0-n0");
  const Json manifest = get_manifest("c0-n0");
  EXPECT_THAT(manifest["PATHWAY-PRIORITY"], ElementsAre("c1-n0", "c2-n0", "c0-n0"));
  EXPECT_EQ(manifest["PATHWAY-CLONES"].dump(),
            R"([{"BASE-ID":"c1-n0","ID":"c2-n0","URI-REPLACEMENT":{"HOST":"c2-n0",)"
            R"("PARAMS":{}}}])");
  EXPECT_THAT(manifest["RELOAD-URI"], StartsWith("http://c2-n0:8080/"));
}

TEST_F(SteeringTest, AvoidsCabinetThatViewerLeftUnlessItIsTheOnlyBackup) {
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(get_manifest("c1-n0")["PATHWAY-PRIORITY"], ElementsAre("c1-n0", "c2-n0", "c0-n0"));
    EXPECT_THAT(get_manifest("c1-n0&previous=c2-n0")["PATHWAY-PRIORITY"],
                ElementsAre("c1-n0", "c0-n0"));
  }
  suppress_node("c2-n0");
  EXPECT_THAT(get_manifest("c1-n0")["RELOAD-URI"], StartsWith("http://c0-n0:8080/"));
}

TEST_F(SteeringTest, TakesNewBackupFromThePlanUnlessItSharesAZone) {
  for (const char* cabinet : {"c3", "c4"}) add_node(cabinet);
  plan->backup_ids = {"c3-n0", "c4-n0"};
  EXPECT_EQ(get_manifest("c1-n0")["PATHWAY-PRIORITY"][1], "c3-n0");
  for (const char* zone : {"c0", "c1"}) {  // That of the node it has left, and of its new one.
    change_node("c3-n0", [&](pb::NodeInfo& node) { node.set_zone(zone); });
    EXPECT_EQ(get_manifest("c1-n0")["PATHWAY-PRIORITY"][1], "c4-n0");
  }
}

TEST_F(SteeringTest, RelocatesOnlyAsManyViewersAsAreReserved) {
  add_node("c3");
  plan->relocation = {"c2-n0", "c3-n0", {"c0-n0", "c2-n0"}};
  plan->relocation_count = 2;
  EXPECT_EQ(get_manifest("c0-n0")["PATHWAY-PRIORITY"][0], "c0-n0");
  plan->relocation->kept_ids = {"c2-n0"};
  EXPECT_EQ(get_manifest("c1-n0")["PATHWAY-PRIORITY"][0], "c1-n0");  // It has just failed over.
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(get_manifest("c0-n0")["PATHWAY-PRIORITY"],
                ElementsAre("c2-n0", "c3-n0", "c0-n0", "c1-n0"));
  }
  EXPECT_THAT(get_manifest("c0-n0")["PATHWAY-PRIORITY"], ElementsAre("c0-n0", "c1-n0"));
}

TEST_F(SteeringTest, SuppressedServerHandsOverToAnotherCabinet) {
  suppress_node("c1-n0");
  const Json manifest = get_manifest("c0-n0");
  EXPECT_THAT(manifest["PATHWAY-PRIORITY"], ElementsAre("c0-n0", "c2-n0", "c1-n0"));
  EXPECT_THAT(manifest["RELOAD-URI"], StartsWith("http://c2-n0:8080/"));
}

TEST_F(SteeringTest, RepeatsCloneThatViewerPlaysFrom) {
  const Json manifest = get_manifest("c2-n0");
  EXPECT_THAT(manifest["PATHWAY-PRIORITY"], ElementsAre("c2-n0", "c1-n0", "c0-n0"));
  EXPECT_EQ(manifest["PATHWAY-CLONES"][0]["ID"], "c2-n0");
}

TEST_F(SteeringTest, ClonesNoNodeWithAnotherPort) {
  suppress_node("c0-n0");
  change_node("c2-n0", [](pb::NodeInfo& node) { node.set_http_port(81); });
  const Json manifest = get_manifest("c0-n0");
  EXPECT_THAT(manifest["PATHWAY-PRIORITY"], ElementsAre("c1-n0", "c0-n0"));
  EXPECT_FALSE(manifest.contains("PATHWAY-CLONES"));
}

TEST_F(SteeringTest, RefusesMalformedQuery) {
  for (const char* query : {"", "listed", "listed=a", "listed=a.b.c", "listed=a.\"", "&&=&"}) {
    EXPECT_EQ(request_steering(query).status, 400) << query;
  }
}

}  // namespace
}  // namespace vmesh::delivery

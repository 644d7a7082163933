// Zones, off-air channels, small uplinks, and more channels than a repair tick examines.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/load_model.h"
#include "control/test_cluster.h"
#include "core/channel.h"

namespace vmesh::control {
namespace {

std::vector<pb::ChannelConfig> list_channels(const TestCluster& cluster, int count) {
  std::vector<pb::ChannelConfig> configs;
  configs.reserve(count);
  for (int index = 0; index < count; ++index) {
    configs.push_back(cluster.get_stored_config(std::to_string(index)));
  }
  return configs;
}

void create_channels(TestCluster& cluster, int count) {
  std::vector<RequestId> request_ids(count);
  for (int index = 0; index < count; ++index) {
    request_ids[index] = cluster.start_creation(std::to_string(index));
  }
  for (const RequestId id : request_ids) ASSERT_EQ(cluster.wait_for_reply(id).status, 200);
}

void set_all_off_air(TestCluster& cluster) {
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    cluster.get_node(node_id).on_air_names.emplace();
  }
}

bool has_role(const pb::ChannelConfig& config, const NodeId& node_id) {
  return is_member(config.membership(), node_id) ||
         std::ranges::any_of(config.renditions(), [&](const pb::RenditionConfig& rendition) {
           return contains_node(rendition.candidates(), node_id);
         });
}

class ZoneTest : public testing::Test {
 protected:
  static constexpr int kChannelCount = 12;

  void assign_zones(int zone_count) {
    for (const auto& [node_id, node] : cluster.get_nodes()) {
      cluster.get_node(node_id).settings.self.set_zone(
          fmt::format("z{}", (node_id[1] - '1') % zone_count + 1));
      cluster.start_node(node_id);
    }
    cluster.run_for(5s);
  }
  // Of every list of replicas or candidates. Isolated nodes do not count.
  std::set<std::size_t> count_zones() {
    std::set<std::size_t> counts;
    const auto add_count = [&](const auto& node_ids) {
      EXPECT_EQ(count_cabinets(node_ids), 3);
      std::set<std::string> zones;
      for (const NodeId& id : node_ids) zones.insert(cluster.get_node(id).settings.self.zone());
      const auto is_isolated = [&](const NodeId& id) { return cluster.is_isolated(id); };
      counts.insert(std::ranges::any_of(node_ids, is_isolated) ? 0 : zones.size());
    };
    for (const pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
      add_count(config.membership().replicas());
      for (const pb::RenditionConfig& rendition : config.renditions()) {
        add_count(rendition.candidates());
      }
    }
    return counts;
  }
  nlohmann::json get_overview() {
    return cluster.wait_for_reply(cluster.start_request("c1-controller", {})).body;
  }

  TestCluster cluster{6, 2, 3};
};

TEST_F(ZoneTest, RepairsIntoTwoZonesAndSpreadsAgainWhenTheThirdReturns) {
  assign_zones(3);
  create_channels(cluster, kChannelCount);
  EXPECT_EQ(get_overview().at("failure_domain"), "zone");
  EXPECT_THAT(count_zones(), testing::ElementsAre(3));
  for (const bool is_lost : {true, false}) {
    for (const char* cabinet : {"c3", "c6"}) cluster.set_cabinet_isolated(cabinet, is_lost);
    cluster.run_for(60s);
    EXPECT_THAT(count_zones(), testing::ElementsAre(is_lost ? 2 : 3));
    for (const pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
      EXPECT_EQ(config.membership().same_zone_replicas_size(), is_lost ? 2 : 0);
    }
    const Revision revision = cluster.get_store().get_revision();
    cluster.run_for(10s);
    EXPECT_LE(cluster.get_store().get_revision() - revision, is_lost ? 4 : 0);  // node_still_down
  }
}

TEST_F(ZoneTest, UsesCabinetsWithTwoZonesAndSpreadsExistingChannelsOverThree) {
  assign_zones(2);
  create_channels(cluster, kChannelCount);
  EXPECT_EQ(get_overview().at("failure_domain"), "cabinet");
  for (const pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
    EXPECT_EQ(config.membership().same_zone_replicas_size(), 0);
  }
  assign_zones(3);
  cluster.run_for(30s);
  EXPECT_THAT(count_zones(), testing::ElementsAre(3));
}

TEST(FleetTest, SplitsNoLadderForOffAirChannelsAndCorrectsStartsThatOverloadANode) {
  constexpr int kChannelCount = 120;  // Four times what the nodes can carry.
  TestCluster cluster(5, 2, 3);
  set_all_off_air(cluster);
  create_channels(cluster, kChannelCount);
  cluster.run_for(20s);
  std::set<std::string> names;
  for (const pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
    const NodeId& primary_id = config.renditions(0).candidates(0);
    for (const auto& rendition : config.renditions())
      EXPECT_EQ(rendition.candidates(0), primary_id);
    if (primary_id == "c1-n1" && names.size() < 5) names.insert(config.name());
  }
  ASSERT_EQ(names.size(), 5);
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).on_air_names = names;
  cluster.run_for(15s);
  std::map<NodeId, int> ladder_counts;
  for (const std::string& name : names) {
    ++ladder_counts[cluster.get_stored_config(name).renditions(1).candidates(0)];
  }
  EXPECT_EQ(ladder_counts["c1-n1"], 3);  // 2.73 of a budget of 3 cores.
  EXPECT_EQ(cluster.get_event_count("start_corrected"), 2);

  set_all_off_air(cluster);
  cluster.run_for(40s);
  EXPECT_EQ(cluster.get_event_count("budget_released"), 5);
}

TEST(FleetTest, GivesNodeNoMoreRolesThanItsUplinkCarries) {
  constexpr int kChannelCount = 40;
  TestCluster cluster(4, 2, 1);
  for (const auto& [node_id, node] : cluster.get_nodes()) {
    cluster.get_node(node_id).settings.self.set_uplink_bps(node_id == "c2-n1" ? 5'000'000
                                                                              : 1'000'000'000);
    cluster.start_node(node_id);
  }
  cluster.run_for(5s);
  create_channels(cluster, kChannelCount);
  cluster.set_cabinet_isolated("c4", true);
  cluster.run_for(700s);  // Includes repair and rebalancing.
  int primary_count = 0;
  for (pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
    EXPECT_FALSE(has_role(config, "c4-n1")) << config.name();
    // Only one lowest rendition fits: it sends 750 kbit/s to each of three replicas.
    if (config.renditions().rbegin()->candidates(0) == "c2-n1") ++primary_count;
    config.mutable_renditions()->RemoveLast();
    EXPECT_FALSE(has_role(config, "c2-n1")) << config.name();
  }
  EXPECT_LE(primary_count, 1);
}

// The slow sweep alone would need 10 s for one step of each channel.
TEST(FleetTest, RepairsOnAirChannelAtOnceAmongManyOthers) {
  constexpr int kChannelCount = 640;
  TestCluster cluster(8, 1, 1);
  set_all_off_air(cluster);
  create_channels(cluster, kChannelCount);
  const pb::ChannelConfig live = cluster.get_stored_config("0");
  for (const auto& [id, node] : cluster.get_nodes()) cluster.get_node(id).on_air_names = {{"0"}};
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_event_count("budget_reserved"), 1);

  const NodeId lost_id = live.membership().replicas(0);
  cluster.set_isolated(lost_id, true);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_stored_node(lost_id).down(); }, 10s));
  EXPECT_TRUE(
      cluster.wait_until([&] { return !has_role(cluster.get_stored_config("0"), lost_id); }, 23s));
  cluster.run_for(8s);
  for (const pb::ChannelConfig& config : list_channels(cluster, kChannelCount)) {
    ASSERT_FALSE(has_role(config, lost_id)) << config.ShortDebugString();
  }
}

TEST(FleetTest, ListsChannelsAndBackupInPages) {
  using Kind = ControlRequest::Kind;
  TestCluster cluster(3, 1, 1);
  create_channels(cluster, 12);
  const auto get_page = [&](Kind kind, const std::string& query) {
    return cluster.wait_for_reply(
        cluster.start_request("c1-controller", {.kind = kind, .query = query}));
  };
  for (const Kind kind : {Kind::kListChannels, Kind::kGetBackup}) {
    const nlohmann::json first = get_page(kind, "limit=2&prefix=1").body;
    EXPECT_EQ(first.at("channels").size(), 2);
    EXPECT_EQ(first.at("next_cursor"), "11");
    const nlohmann::json last = get_page(kind, "limit=2&prefix=1&cursor=11").body;
    EXPECT_EQ(last.at("channels").size(), 1);
    EXPECT_EQ(last.value("next_cursor", nlohmann::json()), nullptr);
    EXPECT_EQ(last.contains("nodes"), kind == Kind::kGetBackup);
    for (const char* query : {"limit=0", "limit=-1", "limit=1x", "limit", "size=1"}) {
      EXPECT_EQ(get_page(kind, query).status, 400) << query;
    }
  }
}

TEST(FleetTest, CreatesChannelAfterWatchHasStalledAndHistoryIsCompacted) {
  TestCluster cluster(3, 1, 2);
  cluster.stall_watch("c1-controller");
  ASSERT_EQ(cluster.wait_for_reply(cluster.start_creation("first", "c2-controller")).status, 200);
  cluster.compact_store();
  EXPECT_EQ(cluster.create_channel("first").status, 409);
  EXPECT_EQ(cluster.create_channel("second").status, 200);
  EXPECT_EQ(cluster.get_event_count("store_rolled_back"), 0);
}

}  // namespace
}  // namespace vmesh::control

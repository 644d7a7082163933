#include "dashboard/model.h"

#include <gtest/gtest.h>

namespace vmesh::dashboard {
namespace {

class DashboardModelTest : public testing::Test {
 protected:
  DashboardModelTest() { list_channel(0); }

  void list_channel(int generation) {
    const Json channel = {{"channel", "final"},
                          {"generation", generation},
                          {"renditions", Json::array({{{"name", "720p"}}})}};
    model.set_channels({{"channels", Json::array({channel})}});
  }

  void report_primary(const Json& changes) {
    Json report = {{"channel", "final"}, {"generation", 0},    {"rendition", "720p"},
                   {"node", "a"},        {"epoch", 1},         {"cause", "lease_expired"},
                   {"age_ms", 0},        {"next_sequence", 5}, {"paused", false},
                   {"on_air", true},     {"takeover_ms", 700}};
    report.update(changes);
    model.add_primaries({{"primaries", Json::array({report})}, {"channels", Json::array()}}, now,
                        10'000);
  }

  void report_activity(const Json& changes) {
    Json activity = {
        {"channel", "final"}, {"generation", 0},   {"active_replicas", {"a", "b", "c"}},
        {"on_air", true},     {"viewer_count", 0}, {"last_end", nullptr}};
    activity.update(changes);
    model.add_primaries({{"primaries", Json::array()}, {"channels", Json::array({activity})}}, now,
                        10'000);
  }

  [[nodiscard]] Json get_rendition() const {
    return model.create_snapshot(now)["channels"][0]["renditions"][0];
  }

  Model model;
  MonotonicTime now = MonotonicTime() + 100s;
};

TEST_F(DashboardModelTest, RecordsOneFailoverAndIgnoresReportsOfDeposedPrimary) {
  report_primary({{"epoch", 1}});
  for (int count = 0; count < 2; ++count) {
    report_primary({{"node", "b"}, {"epoch", 2}, {"age_ms", 300}});
    report_primary({{"epoch", 1}});
  }
  EXPECT_EQ(get_rendition()["primary"], "b");
  EXPECT_EQ(model.create_snapshot(now)["failovers"], Json::parse(R"([{
      "unix_time_ms": 9700, "channel": "final", "rendition": "720p", "previous_primary": "a",
      "primary": "b", "epoch": 2, "cause": "lease_expired", "duration_ms": 700}])"));
}

TEST_F(DashboardModelTest, DerivesStateFromAgeAndProgressOfReports) {
  EXPECT_EQ(get_rendition()["state"], "no_primary");
  report_primary({{"on_air", false}});
  EXPECT_EQ(get_rendition()["state"], "no_input");
  report_activity({{"on_air", false}});
  EXPECT_EQ(get_rendition()["state"], "off_air");
  now += 60s;
  report_primary({{"on_air", true}});
  report_primary({{"on_air", false}, {"age_ms", 900}});
  EXPECT_EQ(get_rendition()["state"], "live");
  now += 6s;
  EXPECT_EQ(get_rendition()["state"], "no_primary");
  report_primary({{"next_sequence", 5}});
  EXPECT_EQ(get_rendition()["state"], "stalled");
  report_primary({{"next_sequence", 6}});
  EXPECT_EQ(get_rendition()["state"], "live");
  report_primary({{"paused", true}});
  EXPECT_EQ(get_rendition()["state"], "paused");
}

TEST_F(DashboardModelTest, KeepsStateOfListedChannelUntilItsGenerationChanges) {
  report_primary({{"epoch", 1}});
  list_channel(0);
  EXPECT_EQ(get_rendition()["epoch"], 1);
  list_channel(1);
  report_primary({{"epoch", 2}});
  EXPECT_EQ(get_rendition()["epoch"], 0);
  report_primary({{"generation", 1}, {"epoch", 9}});
  EXPECT_EQ(model.create_snapshot(now)["failover_count"], 0);
}

TEST_F(DashboardModelTest, TakesViewersFromControllerThatHearsMostReplicas) {
  for (const Json& ids : Json::parse(R"([["a"], ["a", "b", "c"], ["b", "c"]])"))
    report_activity({{"active_replicas", ids}, {"viewer_count", 10 * ids.size()}});
  EXPECT_EQ(model.create_snapshot(now)["channels"][0]["viewer_count"], 30);
  EXPECT_TRUE(model.create_snapshot(now + 3s)["channels"][0]["viewer_count"].is_null());
}

TEST_F(DashboardModelTest, OmitsFailoversOfIdleChannels) {
  report_primary({{"epoch", 1}, {"on_air", false}});
  report_primary({{"epoch", 2}});
  EXPECT_EQ(model.create_snapshot(now)["failover_count"], 0);
}

TEST_F(DashboardModelTest, CountsNeitherLaterBroadcastsNorHandoversAsFailovers) {
  int epoch = 0;
  for (const char* cause : {"first_lease", "off_air", "drain", "rebalance", "cpu_overload"}) {
    report_primary({{"epoch", ++epoch}, {"cause", cause}});
  }
  EXPECT_EQ(model.create_snapshot(now)["failover_count"], 0);
}

TEST_F(DashboardModelTest, CountsTheReplicasThatAnyControllerHearsInOnePoll) {
  report_activity({{"active_replicas", Json::array({"a", "b"})}});
  report_activity({{"active_replicas", Json::array({"b", "c"})}});
  EXPECT_EQ(model.create_snapshot(now)["channels"][0]["active_replica_count"], 3);
  now += 1s;
  report_activity({{"active_replicas", Json::array({"a", "b"})}});
  EXPECT_EQ(model.create_snapshot(now)["channels"][0]["active_replica_count"], 2);
}

TEST_F(DashboardModelTest, KeepsOnlyNewestFailovers) {
  for (int epoch = 1; epoch <= 601; ++epoch) report_primary({{"epoch", epoch}});
  const Json snapshot = model.create_snapshot(now);
  EXPECT_EQ(snapshot["failover_count"], 600);
  EXPECT_EQ(snapshot["failovers"].size(), Model::kMaxFailoverCount);
  EXPECT_EQ(snapshot["failovers"][0]["epoch"], 601);
}

}  // namespace
}  // namespace vmesh::dashboard

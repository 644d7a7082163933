#include "sim/fleet/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vmesh::sim::fleet {
namespace {

TEST(FleetSimulationTest, SurvivesCabinetLossWithEqualFiguresOnOneAndThreeThreads) {
  Options options{.topology = {.cabinet_count = 4, .nodes_per_cabinet = 1, .channel_count = 8},
                  .viewer_count = 1000,
                  .ramp_s = 8};
  const nlohmann::ordered_json report = run_simulation(options);
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  EXPECT_GT(report["loss"]["lost_transcoders"], 0);
  EXPECT_EQ(report["loss"]["viewers"], options.viewer_count);

  options.thread_count = 3;
  EXPECT_EQ(run_simulation(options), report);
}

TEST(FleetSimulationTest, ViewersStepDownOrAreRefusedOnFullUplinks) {
  const Options options{
      .topology = {.cabinet_count = 4, .nodes_per_cabinet = 1, .channel_count = 2},
      .viewer_count = 1000,
      .ramp_s = 8,
      .uplink_gbps = 0.4,
      .loss = Loss::kNone};
  const nlohmann::ordered_json report = run_simulation(options);
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  const nlohmann::ordered_json& steady = report["steady"];
  EXPECT_GT(steady["viewers_stepped_down"].get<int>() + steady["refusals"].get<int>(), 0);
  EXPECT_GT(steady["egress_gbps"]["mean"], 0.1);
  EXPECT_GE(steady["busiest_egress_over_mean"], 1);
}

TEST(FleetSimulationTest, RaidStartsLadderAndChannelsWithoutQuorumResume) {
  const nlohmann::ordered_json report =
      run_simulation({.topology = {.cabinet_count = 6, .nodes_per_cabinet = 1, .channel_count = 10},
                      .viewer_count = 100,
                      .ramp_s = 2,
                      .raid_viewer_count = 200,
                      .zone_count = 3,
                      .on_demand_channel_count = 8,
                      .has_late_starts = true,
                      .loss = Loss::kScattered});
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  EXPECT_EQ(report["steady"]["on_demand_ladders"], 0);
  EXPECT_EQ(report["raid"]["on_demand_ladders"], 1);
  EXPECT_GT(report["loss"]["channels_without_quorum"], 0);
  EXPECT_LE(report["return"]["resumed_s"], 4);
}

TEST(FleetSimulationTest, ControllersRepairZoneOfStandInsWithinLimit) {
  const nlohmann::ordered_json report = run_simulation(
      {.topology = {.cabinet_count = 10, .nodes_per_cabinet = 2, .channel_count = 100},
       .ramp_s = 2,
       .zone_count = 5,
       .on_demand_channel_count = 90,
       .loss = Loss::kZone,
       .waits_for_repair = true,
       .uses_stand_ins = true});
  EXPECT_THAT(report["violations"], testing::IsEmpty());
  EXPECT_GT(report["repair"]["production_gb"], 0);
  EXPECT_EQ(report["repair"]["repaired_s"]["count"], report["loss"]["affected_channels"]);
}

}  // namespace
}  // namespace vmesh::sim::fleet

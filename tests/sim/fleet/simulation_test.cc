#include "sim/fleet/simulation.h"

#include <gtest/gtest.h>

namespace vmesh::sim::fleet {
namespace {

TEST(FleetSimulationTest, SurvivesCabinetLossWithEqualFiguresOnOneAndThreeThreads) {
  Options options{.topology = {.cabinet_count = 4, .nodes_per_cabinet = 1, .channel_count = 8},
                  .viewer_count = 1000,
                  .ramp_s = 8};
  const nlohmann::ordered_json report = run_simulation(options);
  EXPECT_GT(report["cabinet_loss"]["lost_transcoders"], 0);
  EXPECT_EQ(report["cabinet_loss"]["viewers"], options.viewer_count);

  options.thread_count = 3;
  EXPECT_EQ(run_simulation(options), report);
}

TEST(FleetSimulationTest, ViewersStepDownOrAreRefusedOnFullUplinks) {
  const Options options{
      .topology = {.cabinet_count = 4, .nodes_per_cabinet = 1, .channel_count = 2},
      .viewer_count = 1000,
      .ramp_s = 8,
      .uplink_gbps = 0.4,
      .loses_cabinet = false};
  const nlohmann::ordered_json steady = run_simulation(options)["steady"];
  EXPECT_GT(steady["viewers_stepped_down"].get<int>() + steady["refusals"].get<int>(), 0);
  EXPECT_GT(steady["egress_gbps"]["mean"], 0.1);
  EXPECT_GE(steady["busiest_egress_over_mean"], 1);
}

}  // namespace
}  // namespace vmesh::sim::fleet

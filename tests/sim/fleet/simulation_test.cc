#include "sim/fleet/simulation.h"

#include <gtest/gtest.h>

namespace vmesh::sim::fleet {
namespace {

TEST(FleetSimulationTest, SurvivesCabinetLossWithEqualFiguresOnOneAndThreeThreads) {
  Options options{.topology = {.cabinet_count = 4, .nodes_per_cabinet = 1, .channel_count = 8},
                  .viewer_count = 1000};
  const nlohmann::ordered_json report = run_simulation(options);
  EXPECT_GT(report["cabinet_loss"]["lost_transcoders"], 0);
  EXPECT_EQ(report["cabinet_loss"]["viewers"], options.viewer_count);

  options.thread_count = 3;
  EXPECT_EQ(run_simulation(options), report);
}

}  // namespace
}  // namespace vmesh::sim::fleet

#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace vmesh::sim {
namespace {

TEST(MergeSeedTest, ListsASegmentThatWasCommittedJustBeforeAPowerLoss) {
  for (const std::uint64_t seed : {17, 2139, 2306, 3074}) {
    const RunResult result =
        run_simulation(seed, {.runs_second_failure = true, .low_latency = seed == 3074});
    EXPECT_EQ(result.violated_promise, "") << "seed=" << seed;
  }
}

TEST(MergeSeedTest, ResumesWithTheExcludedReplicaAfterTheLossOfASurvivor) {
  for (std::uint64_t seed = 31; seed <= 50; ++seed) {
    const RunResult result =
        run_simulation(seed, {.runs_second_failure = true, .loses_survivor = true});
    EXPECT_EQ(result.violated_promise, "") << "seed=" << seed;
  }
}

}  // namespace
}  // namespace vmesh::sim

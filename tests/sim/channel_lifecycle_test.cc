#include <gtest/gtest.h>

#include "sim/simulation.h"

namespace vmesh::sim {
namespace {

constexpr std::uint64_t kSeedsPerTest = 5;

class ChannelLifecycleSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ChannelLifecycleSeedTest, KeepsEveryPromiseAcrossEndsAndDeletions) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result =
        run_simulation(seed, {.runs_channel_lifecycle = true, .low_latency = seed % 2 == 0});
    EXPECT_EQ(result.violated_promise, "") << format_failure(seed, result);
  }
}

TEST_P(ChannelLifecycleSeedTest, RecoveryKeepsTheSurvivingSegments) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result =
        run_simulation(seed, {.runs_channel_recovery = true, .low_latency = seed % 2 == 0});
    EXPECT_EQ(result.violated_promise, "") << format_failure(seed, result);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, ChannelLifecycleSeedTest, testing::Values(1, 6, 11));

}  // namespace
}  // namespace vmesh::sim

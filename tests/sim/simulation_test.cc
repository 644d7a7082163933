#include "sim/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <map>
#include <set>
#include <string>

#include "core/defects.h"

namespace vmesh::sim {
namespace {

constexpr std::uint64_t kSeedsPerTest = 10;
constexpr std::uint64_t kFixedSeedCount = 160;

void expect_no_violation(std::uint64_t seed) {
  const RunResult result = run_simulation(seed);
  EXPECT_EQ(result.violated_promise, "")
      << format_failure(seed, result) << "\nreplay: vmesh-sim --seeds " << seed << " --trace 1";
}

TEST(SimulationTest, EqualSeedsGiveEqualRunsAndOtherSeedsDiffer) {
  std::set<std::uint64_t> fingerprints;
  for (std::uint64_t seed = 1; seed <= kSeedsPerTest; ++seed) {
    const std::uint64_t fingerprint = run_simulation(seed).fingerprint;
    EXPECT_EQ(run_simulation(seed).fingerprint, fingerprint) << "seed=" << seed;
    fingerprints.insert(fingerprint);
  }
  EXPECT_EQ(fingerprints.size(), kSeedsPerTest);
}

class FixedSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeedTest, KeepsEveryPromiseUnderFaults) {
  for (std::uint64_t offset = 0; offset < kSeedsPerTest; ++offset) {
    expect_no_violation(GetParam() + offset);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, FixedSeedTest,
                         testing::Range<std::uint64_t>(1, kFixedSeedCount, kSeedsPerTest));

class MaintenanceSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MaintenanceSeedTest, KeepsEveryPromiseThroughRestartsDrainsAndRemovals) {
  const RunResult result = run_simulation(GetParam(), {.runs_maintenance = true});
  EXPECT_EQ(result.violated_promise, "") << format_failure(GetParam(), result);
}

INSTANTIATE_TEST_SUITE_P(Seed, MaintenanceSeedTest, testing::Range<std::uint64_t>(1, 9));

class DegradedLinkSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DegradedLinkSeedTest, KeepsEveryPromiseWhileStreamsAreSlowAndDatagramsPass) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result = run_simulation(seed, {.runs_degraded_link = true});
    EXPECT_EQ(result.violated_promise, "") << format_failure(seed, result);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, DegradedLinkSeedTest, testing::Values(1, 11, 21));

class CpuQuotaSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(CpuQuotaSeedTest, KeepsLeasesAndRecoversWhenEveryNodeLacksCpuTime) {
  const RunResult result = run_simulation(GetParam(), {.runs_cpu_quota = true});
  EXPECT_EQ(result.violated_promise, "") << format_failure(GetParam(), result);
}

INSTANTIATE_TEST_SUITE_P(Seed, CpuQuotaSeedTest, testing::Range<std::uint64_t>(1, 5));

class EncoderSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(EncoderSeedTest, ShedsByPriorityAndRecoversWhenLaddersExceedTheCores) {
  const RunResult result = run_simulation(GetParam(), {.runs_encoder_overload = true});
  EXPECT_EQ(result.violated_promise, "") << format_failure(GetParam(), result);
}

TEST_P(EncoderSeedTest, TranscodesOnDemandThroughFaults) {
  const RunResult result = run_simulation(GetParam(), {.runs_on_demand = true});
  EXPECT_EQ(result.violated_promise, "") << format_failure(GetParam(), result);
}

INSTANTIATE_TEST_SUITE_P(Seed, EncoderSeedTest, testing::Range<std::uint64_t>(1, 4));

TEST(SharedBottleneckSeedTest, MovesNoLeaseSendsNoMorePacketsAndRecoversAtThreeTimesTheCapacity) {
  constexpr std::uint64_t kSeed = 9;  // It limits both packets and CPU time.
  const RunResult result = run_simulation(kSeed, {.runs_shared_bottleneck = true});
  EXPECT_EQ(result.violated_promise, "") << format_failure(kSeed, result);
}

class SecondFailureSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SecondFailureSeedTest, KeepsEveryPromiseWhenAReplicaFailsDuringACabinetLoss) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result = run_simulation(seed, {.runs_second_failure = true});
    EXPECT_EQ(result.violated_promise, "") << format_failure(seed, result);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, SecondFailureSeedTest, testing::Values(1, 11, 21));

class LowLatencySeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LowLatencySeedTest, KeepsEveryPromiseForPartsUnderFaults) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    const RunResult result =
        run_simulation(seed, {.runs_second_failure = seed % 3 == 0, .low_latency = true});
    EXPECT_EQ(result.violated_promise, "") << format_failure(seed, result);
  }
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, LowLatencySeedTest, testing::Values(1, 11, 21, 31));

#ifdef VMESH_TEST_HOOKS

constexpr std::uint64_t kThreadCount = 8;
constexpr std::uint64_t kZombieSeedCount = 60;

class ZombieTest : public testing::Test {
 protected:
  void TearDown() override { set_defect(""); }
};

TEST_F(ZombieTest, ZombiePrimaryBreaksNoSafetyPromise) {
  set_defect("zombie_primary");
  std::uint64_t rejection_count = 0;
  std::map<std::uint64_t, std::future<RunResult>> runs;
  std::uint64_t next_seed = 1;
  for (std::uint64_t seed = 1; seed <= kZombieSeedCount; ++seed) {
    for (; next_seed < seed + kThreadCount && next_seed <= kZombieSeedCount; ++next_seed) {
      runs[next_seed] =
          std::async(std::launch::async, [next_seed] { return run_simulation(next_seed); });
    }
    RunResult result = runs[seed].get();
    // A zombie never acquires a lease again, so liveness may fail.
    EXPECT_THAT(result.violated_promise,
                testing::AnyOf("", "P9", "P13", "P14", "P7 delay", "P32 delay", "recovery"))
        << format_failure(seed, result);
    rejection_count += result.event_counts["stale_append_rejected"];
  }
  EXPECT_GT(rejection_count, 0);
}

#endif

}  // namespace
}  // namespace vmesh::sim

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

constexpr std::uint64_t kMaxDetectionSeed = 1000;
constexpr std::uint64_t kThreadCount = 8;  // Some defects show in one of hundreds of seeds.
constexpr std::uint64_t kZombieSeedCount = 60;

struct Defect {
  std::string name;
  std::set<std::string> promises;  // A violation of one of these counts as detection.
  RunOptions options;
  // The search starts here and wraps around, so this changes only its duration.
  std::uint64_t first_seed = 1;
};

void PrintTo(const Defect& defect, std::ostream* stream) {
  *stream << defect.name << (defect.options.low_latency ? "_with_parts" : "");
}

class DefectTest : public testing::TestWithParam<Defect> {
 protected:
  void TearDown() override { set_defect(""); }
};

TEST_P(DefectTest, ViolatesTheExpectedPromise) {
  set_defect(GetParam().name);
  const Defect& defect = GetParam();
  for (std::uint64_t first_index = 0; first_index < kMaxDetectionSeed;
       first_index += kThreadCount) {
    std::map<std::uint64_t, std::future<RunResult>> runs;
    for (std::uint64_t index = first_index; index < first_index + kThreadCount; ++index) {
      const std::uint64_t seed = (defect.first_seed - 1 + index) % kMaxDetectionSeed + 1;
      runs[seed] = std::async(std::launch::async,
                              [seed, &defect] { return run_simulation(seed, defect.options); });
    }
    for (auto& [seed, run] : runs) {
      const RunResult result = run.get();
      if (!defect.promises.contains(result.violated_promise)) continue;
      fmt::print("{}\n", format_failure(seed, result));
      return;
    }
  }
  FAIL() << "no seed up to " << kMaxDetectionSeed << " detects the defect";
}

INSTANTIATE_TEST_SUITE_P(
    Defect, DefectTest,
    testing::Values(Defect{"no_fencing", {"P5", "P11"}}, Defect{"early_acknowledgement", {"P7"}},
                    Defect{"single_copy_commit", {"P1", "P2"}}, Defect{"no_sync", {"P1", "P2"}},
                    Defect{"counter_reset", {"P4", "P5"}}, Defect{"stale_playlist", {"P8"}},
                    Defect{"unconfirmed_live_edge", {"P8"}},
                    Defect{"empty_disk_votes", {"P5", "P7", "P8", "P11"}},
                    Defect{"unchecked_evidence", {"P5", "P7"}, {.runs_second_failure = true}},
                    Defect{"merge_keeps_names", {"P5"}, {.runs_second_failure = true}, 386},
                    Defect{"single_copy_commit", {"P27"}, {.low_latency = true}},
                    Defect{"stale_playlist", {"P27"}, {.low_latency = true}},
                    Defect{"failover_event", {"P32"}}, Defect{"webhook_skips_pending", {"P32"}},
                    Defect{"stale_policy", {"P31"}}, Defect{"early_expiry", {"P3"}},
                    Defect{"forgotten_cue_ids", {"P32"}}, Defect{"early_finalization", {"P34"}},
                    Defect{"no_final_segment", {"P7 delay"}}));

TEST_F(DefectTest, ZombiePrimaryBreaksNoSafetyPromise) {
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

// Each deliberate defect must make the simulator's checkers report the promise that it breaks.

#include <gtest/gtest.h>

#include <future>
#include <map>
#include <set>
#include <string>

#include "core/defects.h"
#include "sim/simulation.h"

namespace vmesh::sim {
namespace {

constexpr std::uint64_t kMaxDetectionSeed = 1000;
constexpr std::uint64_t kThreadCount = 8;  // Some defects show in one of hundreds of seeds.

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

}  // namespace
}  // namespace vmesh::sim

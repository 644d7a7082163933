#include "delivery/overload/cpu_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr double kProtocolCores = 0.1;
constexpr Duration kInterval = 250ms;

class CpuLimiterTest : public testing::Test {
 protected:
  // Returns the share of the time in which the threads exhaust `quota_cores`.
  double run_threads(double quota_cores, double demand_cores, Duration duration) {
    const auto scale_interval = [](double share) {
      return from_seconds(share * to_seconds(kInterval));
    };
    Duration throttled_time{};
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      const double viewer_cores = std::min(demand_cores, limiter.get_limit_cores());
      const bool is_throttled = viewer_cores + kProtocolCores > quota_cores;
      if (is_throttled) throttled_time += kInterval;
      sample.protocol_cpu_time_total += scale_interval(kProtocolCores);
      sample.viewer_cpu_time_total +=
          scale_interval(std::min(viewer_cores, std::max(quota_cores - kProtocolCores, 0.05)));
      limiter.add_sample(now += kInterval, sample, is_throttled ? 150ms : 45ms);
    }
    return to_seconds(throttled_time) / to_seconds(duration);
  }

  CpuLimiter limiter;
  ResourceSample sample;
  MonotonicTime now;
};

TEST_F(CpuLimiterTest, KeepsViewersJustInsideQuotaAndFollowsItsRemoval) {
  EXPECT_LT(run_threads(0.5, 2, 60s), 0.25);
  EXPECT_NEAR(limiter.get_limit_cores(), 0.38, 0.05);
  run_threads(8, 2, 15s);
  EXPECT_GT(limiter.get_limit_cores(), 2);
}

TEST_F(CpuLimiterTest, IgnoresStarvationThatViewersDoNotCause) {
  ASSERT_EQ(run_threads(0.05, 0.05, 10s), 1);
  EXPECT_EQ(limiter.get_limit_cores(), CpuLimiter::kUnlimitedCores);
}

}  // namespace
}  // namespace vmesh::delivery

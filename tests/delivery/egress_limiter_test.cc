#include "delivery/egress_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr double kCeilingBps = 10e9;
constexpr Duration kInterval = 250ms;

// A FIFO uplink. Viewers send up to the limit, but TCP keeps their queue below a second.
class EgressLimiterTest : public testing::Test {
 protected:
  struct Result {
    double utilization = 0;
    double max_delay_s = 0;
  };

  Result run_uplink(double uplink_bps, Duration duration) {
    Result result;
    const double seconds = to_seconds(kInterval);
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      const double bits =
          std::min(limiter.get_limit_bps() * seconds, uplink_bps * (1 + seconds) - queued_bits);
      const double carried_bits = std::min(queued_bits + std::max(bits, 0.0), uplink_bps * seconds);
      queued_bits += std::max(bits, 0.0) - carried_bits;
      add_sample(std::max(bits, 0.0), 0, from_seconds(queued_bits / uplink_bps));
      result.utilization += carried_bits / uplink_bps / to_seconds(duration);
      result.max_delay_s = std::max(result.max_delay_s, queued_bits / uplink_bps);
    }
    return result;
  }

  void add_sample(double viewer_bits, double peer_bits, Duration delay) {
    sample = {sample.time + kInterval, sample.viewer_bits_total + viewer_bits,
              sample.peer_bits_total + peer_bits, true, delay};
    limiter.add_sample(sample);
  }

  EgressLimiter limiter{kCeilingBps};
  EgressLimiter::Sample sample;
  double queued_bits = 0;
};

TEST_F(EgressLimiterTest, FollowsUplinkWhoseRateChanges) {
  for (const double uplink_bps : {60e6, 20e6, 200e6, 50e6}) {
    run_uplink(uplink_bps, 20s);
    const Result result = run_uplink(uplink_bps, 60s);
    EXPECT_GT(result.utilization, 0.85) << uplink_bps;
    EXPECT_LT(result.max_delay_s, 0.1) << uplink_bps;
  }
  run_uplink(2 * kCeilingBps, 30s);
  EXPECT_EQ(limiter.get_limit_bps(), kCeilingBps);
}

TEST_F(EgressLimiterTest, ReturnsNearTheCarriedRateOnceALongQueueHasDrained) {
  constexpr double kUplinkBps = 60e6;
  const double bits = kUplinkBps * to_seconds(kInterval);
  for (int index = 0; index < 10; ++index) add_sample(bits, 0, index < 4 ? 0ms : 200ms);
  ASSERT_LT(limiter.get_limit_bps(), 0.65 * kUplinkBps);
  add_sample(bits, 0, 0ms);
  EXPECT_NEAR(limiter.get_limit_bps(), 0.9 * kUplinkBps, 0.01 * kUplinkBps);
}

TEST_F(EgressLimiterTest, IgnoresIsolatedDelayAndQueueOfPeerTraffic) {
  for (int index = 0; index < 40; ++index) add_sample(1e6, 0, index % 8 == 4 ? 500ms : 40ms);
  for (int index = 0; index < 40; ++index) add_sample(1e6, 4e6, index < 8 ? 0ms : 500ms);
  EXPECT_EQ(limiter.get_limit_bps(), kCeilingBps);
}

TEST_F(EgressLimiterTest, RecoversTenfoldWithinThreeSecondsOfSingleDecrease) {
  for (int index = 0; index < 10; ++index) add_sample(1e6, 0, index < 8 ? 0ms : 100ms);
  const double decreased_bps = limiter.get_limit_bps();
  ASSERT_LT(decreased_bps, 4e6);
  for (int index = 0; index < 12; ++index) add_sample(1e6, 0, 0ms);
  EXPECT_GT(limiter.get_limit_bps(), 10 * decreased_bps);
}

}  // namespace
}  // namespace vmesh::delivery

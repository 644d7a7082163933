#include "delivery/egress_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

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

TEST_F(EgressLimiterTest, ConfirmsAnOverflowAtItsFirstSample) {
  for (int index = 0; index < 4; ++index) add_sample(3e6, 0, 0ms);
  sample.time += kInterval;
  sample.viewer_bits_total += 3e6;
  sample.uplink_delay = 100ms;
  sample.loss_ratio = 0.2;
  limiter.add_sample(sample);
  EXPECT_LE(limiter.get_confirmed_limit_bps(), 12e6);
}

constexpr int kSampleCount = 480;

// An extra delay in [min_s, max_s], for the first on_count of every period_count samples.
struct DelayPattern {
  double min_s = 0;
  double max_s = 0;
  int on_count = 1;
  int period_count = 1;
};

// Returns the number of samples in which a demand of 20 Mbit/s on an unlimited uplink exceeds 70%
// of the confirmed limit. The viewers request their segments in one of every `burst_period`
// samples.
int count_overloaded_samples(const DelayPattern& pattern, int burst_period, unsigned seed) {
  constexpr double kDemandBps = 20e6;
  const double seconds = to_seconds(kInterval);
  std::mt19937 random(seed);
  std::uniform_real_distribution<double> distribution(pattern.min_s, pattern.max_s);
  EgressLimiter limiter(kCeilingBps);
  EgressLimiter::Sample sample;
  const double burst_bits = burst_period * kDemandBps * seconds;
  double waiting_bits = 0;
  int overloaded_count = 0;
  for (int index = -20; index < kSampleCount; ++index) {
    const int phase = (index + 24 + static_cast<int>(seed)) % burst_period;
    if (phase == 0) waiting_bits += burst_bits;
    const double bits = std::min(waiting_bits, 0.94 * limiter.get_limit_bps() * seconds);
    waiting_bits -= bits;
    sample.time += kInterval;
    sample.viewer_bits_total += bits;
    sample.are_viewers_waiting = waiting_bits > 0;
    // Requests are served in order of arrival.
    const int burst_count = static_cast<int>(std::ceil(waiting_bits / burst_bits));
    sample.viewer_queue_delay =
        burst_count == 0 ? 0s : ((burst_count - 1) * burst_period + phase + 1) * kInterval;
    const bool is_delayed = index >= 0 && index % pattern.period_count < pattern.on_count;
    sample.uplink_delay = from_seconds(is_delayed ? distribution(random) : 0);
    limiter.add_sample(sample);
    if (kDemandBps > 0.7 * limiter.get_confirmed_limit_bps()) ++overloaded_count;
  }
  return overloaded_count;
}

TEST(EgressLimiterDelayTest, ConfirmsNoLimitForALastingDelayThatIsIndependentOfTheRate) {
  for (const DelayPattern pattern : {DelayPattern{0.06, 0.06}, {0.25, 0.25}, {0.06, 0.08}}) {
    for (unsigned seed = 0; seed < 8; ++seed) {
      EXPECT_EQ(count_overloaded_samples(pattern, 1, seed), 0) << pattern.max_s;
    }
  }
}

TEST(EgressLimiterDelayTest, RarelyConfirmsALimitForIntermittentJitter) {
  int overloaded_count = 0;
  int sample_count = 0;
  for (const auto& [min_s, max_s] : {std::pair(0.01, 0.06), {0.02, 0.12}, {0, 0.4}, {0.25, 0.25}}) {
    for (const auto& [on_count, period_count] :
         {std::pair(1, 1), {2, 4}, {2, 7}, {4, 9}, {4, 16}, {8, 20}, {12, 40}}) {
      for (unsigned seed = 0; seed < 32; ++seed, sample_count += kSampleCount) {
        overloaded_count += count_overloaded_samples({min_s, max_s, on_count, period_count},
                                                     seed < 16 ? 1 : 8, seed);
      }
    }
  }
  EXPECT_LT(overloaded_count, sample_count / 20);
}

}  // namespace
}  // namespace vmesh::delivery

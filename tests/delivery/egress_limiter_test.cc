#include "delivery/overload/egress_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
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

// An extra delay in [min_s, max_s], in the first on_count of every period_count samples.
struct DelayPattern {
  double min_s = 0;
  double max_s = 0;
  int on_count = 1;
  int period_count = 1;
};

// Viewers with a fixed demand, which they request in one of every `burst_period` samples. The extra
// delay also applies to their acknowledgements. The uplink drops nothing.
struct AudienceModel {
  void run_sample(double extra_delay_s) {
    const double seconds = to_seconds(kInterval);
    if (sample_index++ % burst_period == 0) {
      requests.emplace_back(sample.time, burst_period * demand_bps * seconds);
    }
    sample.time += kInterval;
    const double budget_bits = 0.94 * limiter.get_limit_bps() * seconds;
    double bits = 0;
    while (!requests.empty() && bits < budget_bits - 1) {
      const double request_bits = std::min(requests.front().second, budget_bits - bits);
      bits += request_bits;
      requests.front().second -= request_bits;
      if (requests.front().second <= 0) requests.pop_front();
    }
    const double carried_bits = std::min(queued_bits + bits, uplink_bps * seconds);
    queued_bits += bits - carried_bits;
    sample.viewer_bits_total += bits;
    sample.unacknowledged_viewer_bits =
        queued_bits + carried_bits * std::min(extra_delay_s / seconds, 1.0);
    sample.are_viewers_waiting = !requests.empty();
    sample.viewer_queue_delay = requests.empty() ? 0s : sample.time - requests.front().first;
    sample.uplink_delay = from_seconds(extra_delay_s + queued_bits / uplink_bps);
    limiter.add_sample(sample);
  }

  double uplink_bps = kCeilingBps;
  double demand_bps = 20e6;
  int burst_period = 1;
  int sample_index = 0;
  EgressLimiter limiter{kCeilingBps};
  EgressLimiter::Sample sample;
  std::deque<std::pair<MonotonicTime, double>> requests;  // The time and the unsent bits.
  double queued_bits = 0;
};

void expect_no_overload(const DelayPattern& pattern, int seed) {
  SCOPED_TRACE(testing::Message() << "max_s=" << pattern.max_s
                                  << " period_count=" << pattern.period_count << " seed=" << seed);
  std::mt19937 random(seed);
  std::uniform_real_distribution<double> distribution(pattern.min_s, pattern.max_s);
  AudienceModel model{.burst_period = seed < 8 ? 1 : 8, .sample_index = seed};
  for (int index = -24; index < 480; ++index) {
    const bool is_delayed = index >= 0 && index % pattern.period_count < pattern.on_count;
    model.run_sample(is_delayed ? distribution(random) : 0);
    ASSERT_EQ(model.limiter.get_capacity_bps(), kCeilingBps) << index;
    ASSERT_LE(model.sample.viewer_queue_delay, 2s + kInterval) << index;
  }
}

TEST(EgressLimiterProbeTest, KeepsCapacityUnderDelayThatIsIndependentOfTheRate) {
  for (const auto& [min_s, max_s] :
       {std::pair(0.01, 0.06), {0.06, 0.06}, {0.02, 0.12}, {0, 0.4}, {0.25, 0.25}, {0.6, 0.6}}) {
    for (const auto& [on_count, period_count] :
         {std::pair(1, 1), {2, 4}, {2, 7}, {4, 9}, {4, 16}, {8, 20}, {12, 40}}) {
      for (int seed = 0; seed < 16; ++seed) {
        expect_no_overload({min_s, max_s, on_count, period_count}, seed);
      }
    }
  }
}

TEST(EgressLimiterProbeTest, ServesTwentyfoldSurgeAfterJitter) {
  AudienceModel model;
  for (int index = 0; index < 140; ++index) model.run_sample(index < 80 ? 0.06 : 0);
  model.demand_bps *= 20;
  for (int index = 0; index < 60; ++index) {
    model.run_sample(0);
    ASSERT_EQ(model.limiter.get_capacity_bps(), kCeilingBps) << index;
    ASSERT_LE(model.sample.viewer_queue_delay, 2s + kInterval) << index;
  }
}

TEST(EgressLimiterProbeTest, TakesDelayThatBeginsInASurgeForAQueueUntilItPersistsAtALowRate) {
  AudienceModel model;
  for (int index = 0; index < 40; ++index) model.run_sample(0);
  model.demand_bps *= 2;
  for (int index = 0; index < 8; ++index) model.run_sample(index < 6 ? 0 : 0.06);
  EXPECT_LE(model.limiter.get_capacity_bps(), model.demand_bps);
  for (int index = 0; index < 10; ++index) model.run_sample(0.06);
  EXPECT_EQ(model.limiter.get_capacity_bps(), kCeilingBps);
}

TEST(EgressLimiterProbeTest, RestoresCapacityUnderIntermittentJitterThatBeginsInASurge) {
  for (const int period_count : {3, 4, 6}) {
    for (const double delay_s : {0.06, 0.08, 0.2}) {
      AudienceModel model;
      for (int index = 0; index < 40; ++index) model.run_sample(0);
      model.demand_bps *= 3;
      for (int index = 0; index < 6; ++index) model.run_sample(0);
      for (int index = 0; index < 160; ++index) {
        model.run_sample(index % period_count < 2 ? delay_s : 0);
        if (index < 2 * period_count) continue;
        ASSERT_EQ(model.limiter.get_capacity_bps(), kCeilingBps)
            << "period_count=" << period_count << " delay_s=" << delay_s << " index=" << index;
      }
    }
  }
}

TEST_F(EgressLimiterTest, KeepsCapacityOfAnUplinkWhoseQueueReturnsWithBurstsToPeers) {
  for (int index = 0; index < 24; ++index) add_sample(index < 20 ? 1e6 : 14e6, 1e6, 0ms);
  for (int index = 0; index < 16; ++index) {
    const bool has_burst = index % 4 < 2;
    add_sample(10e6, has_burst ? 8e6 : 1e6, has_burst ? 80ms : 0ms);
  }
  EXPECT_LT(limiter.get_capacity_bps(), 70e6);
}

TEST(EgressLimiterProbeTest, KeepsCapacityWhenJitterPrecedesTheViewers) {
  AudienceModel model{.demand_bps = 0};
  for (int index = 0; index < 200; ++index) {
    if (index == 40) model.demand_bps = 20e6;
    model.run_sample(index % 7 < 2 ? 0.06 : 0);
    ASSERT_EQ(model.limiter.get_capacity_bps(), kCeilingBps) << index;
  }
}

TEST(EgressLimiterProbeTest, ConfirmsSlowUplinkWithoutLossAlsoAfterJitter) {
  for (const double uplink_bps : {4e6, 10e6, 16e6}) {
    for (const int burst_period : {1, 8}) {
      for (const int jitter_count : {0, 60}) {
        AudienceModel model{.burst_period = burst_period};
        for (int index = 0; index < jitter_count; ++index) model.run_sample(0.06);
        model.uplink_bps = uplink_bps;
        const MonotonicTime start_time = model.sample.time;
        const Duration timeout = jitter_count == 0 ? 6s : 20s;
        while (model.limiter.get_capacity_bps() > 1.2 * uplink_bps) {
          ASSERT_LT(model.sample.time - start_time, timeout) << uplink_bps << " " << burst_period;
          model.run_sample(0);
        }
      }
    }
  }
}

TEST_F(EgressLimiterTest, TakesNoBurstToPeersForTheRateOfTheUplink) {
  for (int index = 0; index < 24; ++index) add_sample(0, 1.5e6, 0ms);
  for (int index = 0; index < 4; ++index) add_sample(1.5e6, 1.5e6, 100ms);
  for (int index = 0; index < 4; ++index) add_sample(0.5e6, 8e6, 10ms);
  for (int index = 0; index < 8; ++index) add_sample(1e6, 1.5e6, 60ms);
  EXPECT_LT(limiter.get_capacity_bps(), 30e6);
}

TEST_F(EgressLimiterTest, ConfirmsQueueThatDropsPacketsWithoutProbe) {
  for (int index = 0; index < 4; ++index) add_sample(3e6, 0, 0ms);
  sample.uplink_delay = 100ms;
  sample.loss_ratio = 0.2;
  for (int index = 0; index < 2; ++index) {
    sample.time += kInterval;
    sample.viewer_bits_total += 3e6;
    limiter.add_sample(sample);
  }
  EXPECT_LE(limiter.get_capacity_bps(), 12e6);
}

}  // namespace
}  // namespace vmesh::delivery

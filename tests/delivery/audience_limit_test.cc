#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "delivery/admission/admission_token.h"
#include "delivery/admission/join_playlist.h"
#include "delivery/overload/audience_limiter.h"
#include "delivery/overload/connection_limiter.h"
#include "delivery/overload/join_rate_limiter.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kInterval = 250ms;
using Load = AudienceLimiter::Load;

// The viewers have the orders 1 to kViewerCount, and each sends a request every 2 s.
class AudienceLimiterTest : public testing::Test {
 protected:
  static constexpr ViewerOrder kViewerCount = 1000;

  [[nodiscard]] ViewerOrder count_served() const {
    return std::min(limiter.get_max_order(), kViewerCount);
  }

  void run_for(Duration duration, Load load, bool do_viewers_fail) {
    for (; duration > 0s; duration -= kInterval) {
      for (ViewerOrder count = 0; count < kViewerCount / 8; ++count) {
        const ViewerOrder order = ++request_count * 389 % kViewerCount + 1;
        sampler.record_request(order, order <= limiter.get_max_order(), !do_viewers_fail);
      }
      ViewerOrderSample sample;
      sampler.add_to(sample);
      limiter.add_sample(now += kInterval, sample, are_arrivals_joins ? sample.arrival_total : 0,
                         load);
    }
  }

  AudienceLimiter limiter;
  ViewerOrderSampler sampler;
  MonotonicTime now;
  std::uint64_t request_count = 0;
  bool are_arrivals_joins = false;
};

TEST_F(AudienceLimiterTest, ShedsTheNewestUntilTheRestPlayAndThenHolds) {
  constexpr ViewerOrder kCapacity = 600;
  for (int second = 0; second < 6; ++second) run_for(1s, Load::kFull, count_served() > kCapacity);
  const ViewerOrder served_count = count_served();
  EXPECT_LE(served_count, kCapacity);
  EXPECT_GE(served_count, 0.75 * kCapacity);
  run_for(60s, Load::kFull, false);
  EXPECT_EQ(count_served(), served_count);
  run_for(15s, Load::kIdle, false);
  EXPECT_FALSE(limiter.is_shedding());
}

TEST_F(AudienceLimiterTest, ShedsNobodyForAFailoverForJoinsOrWithoutAFullQueue) {
  run_for(1250ms, Load::kFull, false);
  run_for(1s, Load::kFull, true);
  run_for(5s, Load::kFull, false);
  EXPECT_FALSE(limiter.is_shedding());
  run_for(10s, Load::kBusy, true);
  EXPECT_FALSE(limiter.is_shedding());
  are_arrivals_joins = true;
  run_for(10s, Load::kFull, true);
  EXPECT_FALSE(limiter.is_shedding());
}

TEST_F(AudienceLimiterTest, KeepsAQuarterOfTheViewersThroughAMinuteOfDelayWithAnotherCause) {
  run_for(60s, Load::kLate, false);
  EXPECT_LT(count_served(), kViewerCount / 2);
  EXPECT_GT(count_served(), kViewerCount / 4);
}

// A join costs as much as 6 s of playing. The queue holds what exceeds the capacity, and its delay
// rises steeply just below that.
TEST(JoinRateLimiterTest, FillsAHiddenCapacityWithoutOvershootAtAnyRateOfArrivals) {
  constexpr double kCapacity = 1000;
  for (const int arrival_count : {5, 15, 40}) {  // Per interval.
    SCOPED_TRACE(arrival_count);
    JoinRateLimiter limiter;
    double viewer_count = 300;
    double queue_s = 0;
    double delay_ratio = 0;
    for (MonotonicTime now; now < MonotonicTime(90s); now += kInterval) {
      int join_count = 0;
      for (; join_count < arrival_count && limiter.has_credit(); ++join_count) {
        limiter.record_admission();
      }
      if (join_count < arrival_count) limiter.record_refusal(now);
      viewer_count += join_count;
      const double load = (viewer_count + 6 * join_count / to_seconds(kInterval)) / kCapacity;
      queue_s = std::max(queue_s + (load - 1) * to_seconds(kInterval), 0.0);
      limiter.add_sample(
          now,
          std::exchange(delay_ratio, (queue_s + 0.2 * std::pow(std::min(load, 1.0), 8)) / 0.15),
          0.9, viewer_count);
      ASSERT_LT(queue_s, 0.5);
    }
    EXPECT_GT(viewer_count, 0.9 * kCapacity);
    EXPECT_LT(viewer_count, kCapacity);
  }
}

TEST(JoinRateLimiterTest, EndsItsLimitOnceNoJoinIsRefused) {
  JoinRateLimiter limiter;
  MonotonicTime now;
  limiter.add_sample(now, 0.9, 0.5, 100);
  EXPECT_FALSE(limiter.is_limiting());
  limiter.add_sample(now += kInterval, 2, 0.5, 100);
  EXPECT_FALSE(limiter.has_credit());
  limiter.add_sample(now += 4s, 0.9, 0.5, 100);
  EXPECT_TRUE(limiter.has_credit());
}

// Clients that get no answer in time retry every 1.2 s. One that is answered obeys Retry-After.
TEST(ConnectionLimiterTest, DrainsAQueueThatRetriesKeepFullAndThenEnds) {
  constexpr double kCapacity = 60;  // Connections per second.
  ConnectionLimiter limiter;
  double client_count = 300;
  double dropped_count = 0;
  double queue_s = 0.9;
  for (MonotonicTime now; now < MonotonicTime(25s); now += kInterval) {
    const double attempt_count = client_count / 1.2 * to_seconds(kInterval);
    const double answered_count = limiter.get_share() * attempt_count;
    dropped_count += attempt_count - answered_count;
    queue_s = std::clamp(queue_s + answered_count / kCapacity - to_seconds(kInterval), 0.0, 0.9);
    if (queue_s < 0.5) client_count -= answered_count;
    limiter.add_sample(now,
                       {from_seconds(queue_s), static_cast<std::uint64_t>(dropped_count), 0, true});
  }
  EXPECT_LT(client_count, 1);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST(ConnectionLimiterTest, DropsNothingForAStallOrForAQueueWithoutViewers) {
  ConnectionLimiter limiter;
  for (MonotonicTime now; now < MonotonicTime(20s); now += kInterval) {
    const bool has_viewers = now >= MonotonicTime(10s);
    const bool has_queue = !has_viewers || now.time_since_epoch() % 2s >= 1250ms;
    limiter.add_sample(now, {.congestion_delay = has_queue ? 2s : 0s, .has_load = has_viewers});
    ASSERT_FALSE(limiter.is_limiting());
  }
}

TEST(ViewerOrderTest, FollowsThePriorityAndThenTheTimeOfTheFirstJoin) {
  pb::ChannelConfig config;
  config.set_id(7);
  config.add_renditions();
  pb::AdmitReply admission;
  admission.mutable_variants()->add_entries()->set_name("source");
  const auto join_channel = [&](const ViewerRequest& request, std::int64_t time_ms) {
    const std::string body =
        *create_join_response(request, config, admission, {}, nullptr, time_ms).body;
    const std::size_t offset = body.rfind('?') + 1;
    return body.substr(offset, body.find('\n', offset) - offset);
  };
  const std::string query = join_channel({}, 1000);
  EXPECT_TRUE(has_admission_token(query, config));
  EXPECT_LT(parse_viewer_order(query), parse_viewer_order(join_channel({}, 1001)));
  EXPECT_EQ(join_channel({.query = "a=1&" + query}, 2000), query);
  EXPECT_EQ(join_channel({.is_relative = true}, 2000), "admitted=00000007&relative=1");
  config.set_priority(pb::PRIORITY_HIGH);
  EXPECT_LT(parse_viewer_order(join_channel({}, 9000)), parse_viewer_order(query));
  config.set_id(8);
  EXPECT_FALSE(has_admission_token(query, config));
}

}  // namespace
}  // namespace vmesh::delivery

#include "http/backlog_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace vmesh::http {
namespace {

constexpr Duration kStep = 50ms;
constexpr double kAcceptRate = 1000;

class BacklogLimiterTest : public testing::Test {
 protected:
  // Returns the longest wait.
  Duration run_arrivals(double rate, Duration duration) {
    Duration max_wait{};
    for (; duration > 0s; duration -= kStep) {
      const double room = std::max(std::min(length, 4096) - queued_count, 0.0);
      queued_count += std::min(rate * to_seconds(kStep), room);
      queued_count = std::max(queued_count - kAcceptRate * to_seconds(kStep), 0.0);
      const Duration wait = from_seconds(queued_count / kAcceptRate);
      length = limiter.record_wait(wait, now += kStep).value_or(length);
      max_wait = std::max(max_wait, wait);
    }
    return max_wait;
  }

  BacklogLimiter limiter;
  MonotonicTime now;
  int length = BacklogLimiter::kMaxLength;
  double queued_count = 0;
};

TEST_F(BacklogLimiterTest, KeepsTheWaitOfAFloodBelowASecondAndThenRestoresTheLength) {
  run_arrivals(5 * kAcceptRate, 6s);
  EXPECT_LT(run_arrivals(5 * kAcceptRate, 60s), 600ms);
  run_arrivals(kAcceptRate / 2, 12s);
  EXPECT_EQ(length, BacklogLimiter::kMaxLength);
}

TEST_F(BacklogLimiterTest, KeepsTheLengthForAShortBurst) {
  queued_count = 0.6 * kAcceptRate;
  run_arrivals(0, 700ms);
  EXPECT_EQ(length, BacklogLimiter::kMaxLength);
}

}  // namespace
}  // namespace vmesh::http

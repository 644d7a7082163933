#include "delivery/overload/join_rate_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vmesh::delivery {
namespace {

constexpr Duration kRateTimeConstant = 1s;
// The limit's relative change per second: above the target, and without any delay.
constexpr double kDecreaseRate = 3;
constexpr double kIncreaseRate = 0.5;
// Without any delay, the limit is at least this share of the audience, plus kMinLimit.
constexpr double kMinGrowthRate = 0.02;
constexpr double kMinLimit = 2;
constexpr double kMaxUnusedFactor = 2;
constexpr Duration kBurstDuration = 500ms;
constexpr double kMinBurstCount = 2;
constexpr Duration kRefusalLifetime = 4s;

}  // namespace

void JoinRateLimiter::add_sample(MonotonicTime now, double delay_ratio, double held_ratio,
                                 double viewer_count) {
  const double seconds = to_seconds(
      std::clamp<Duration>(now - std::exchange(sample_time_, now), 1ms, kRateTimeConstant));
  admission_rate_ = std::lerp(std::exchange(admission_count_, 0) / seconds, admission_rate_,
                              std::exp(-seconds / to_seconds(kRateTimeConstant)));
  if (delay_ratio >= 1) refusal_time_ = now;
  const double room = 1 - delay_ratio / (is_limiting_ ? held_ratio : 1);
  if (room <= 0) {
    limit_ = std::exp(-kDecreaseRate * seconds) *
             (is_limiting_ ? std::min(limit_, admission_rate_) : admission_rate_);
  } else {
    limit_ = std::max(std::min(limit_ * std::exp(kIncreaseRate * room * seconds),
                               kMaxUnusedFactor * admission_rate_),
                      room * (kMinGrowthRate * viewer_count + kMinLimit));
  }
  is_limiting_ = now - refusal_time_ < kRefusalLifetime;
  credit_ = std::min(credit_ + limit_ * seconds,
                     std::max(limit_ * to_seconds(kBurstDuration), kMinBurstCount));
}

void JoinRateLimiter::record_admission() {
  ++admission_count_;
  credit_ = std::max(credit_ - 1, 0.0);
}

}  // namespace vmesh::delivery

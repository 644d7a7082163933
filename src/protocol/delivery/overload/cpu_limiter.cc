#include "delivery/overload/cpu_limiter.h"

#include <algorithm>

namespace vmesh::delivery {
namespace {

constexpr Duration kMaxLogDelay = 75ms;      // A quota's default period causes at most 50 ms.
constexpr double kDrainingDelayRatio = 0.8;  // A delay that falls faster needs no further decrease.
constexpr double kDecreaseFactor = 0.9;
constexpr double kIncreaseStep = 0.01;  // Each increase is larger than the last by this share.
constexpr double kMinLimitCores = 0.02;

}  // namespace

void CpuLimiter::add_sample(MonotonicTime now, const ResourceSample& sample, Duration log_delay) {
  const auto compute_share = [&](Duration ResourceSample::*total) {
    return to_seconds(sample.*total - previous_sample_.*total) / to_seconds(now - previous_time_);
  };
  const double viewer_cores = compute_share(&ResourceSample::viewer_cpu_time_total);
  // Viewers that use less than the delivery core are not why the log core waits.
  const double min_cores =
      std::max(compute_share(&ResourceSample::protocol_cpu_time_total), kMinLimitCores);
  if (log_delay > kMaxLogDelay && viewer_cores > min_cores) {
    if (log_delay > kDrainingDelayRatio * previous_delay_) {
      limit_cores_ = kDecreaseFactor * std::min(limit_cores_, viewer_cores);
    }
    increase_count_ = 0;
  } else if (limit_cores_ < kUnlimitedCores) {
    limit_cores_ =
        std::min(limit_cores_ * (1 + kIncreaseStep * ++increase_count_), kUnlimitedCores);
  }
  previous_time_ = now;
  previous_delay_ = log_delay;
  previous_sample_ = sample;
}

}  // namespace vmesh::delivery

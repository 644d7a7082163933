#include "delivery/overload/congestion_filter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vmesh::delivery {
namespace {

constexpr Duration kTimeConstant = 10s;
constexpr Duration kMinLoadDelay = 20ms;
constexpr Duration kLoadLifetime = 10s;
constexpr Duration kMaxExternalDelay = 300ms;  // A full queue is longer.
constexpr double kOverflowLossRatio = 0.05;
constexpr double kMaxSteadyRatio = 1.1;
constexpr double kFallenRatio = 0.6;

}  // namespace

Duration CongestionFilter::filter_delay(MonotonicTime now, Duration delay, double viewer_count,
                                        double loss_ratio) {
  const double decay =
      std::exp(-to_seconds(now - std::exchange(time_, now)) / to_seconds(kTimeConstant));
  mean_viewer_count_ = std::lerp(viewer_count, mean_viewer_count_, decay);
  external_delay_ =
      std::max(from_seconds(decay * to_seconds(external_delay_)), std::min(delay, external_delay_));
  const bool is_loaded = now - load_time_ < kLoadLifetime;
  peak_viewer_count_ = std::max(is_loaded ? peak_viewer_count_ : 0, viewer_count);
  if (loss_ratio >= kOverflowLossRatio) {
    external_delay_ = {};
  } else if (is_loaded ? viewer_count <= kFallenRatio * peak_viewer_count_
                       : viewer_count <= kMaxSteadyRatio * mean_viewer_count_) {
    external_delay_ = std::clamp(delay, external_delay_, kMaxExternalDelay);
  }
  delay = std::max(delay - external_delay_, Duration::zero());
  if (delay >= kMinLoadDelay) load_time_ = now;
  return delay;
}

}  // namespace vmesh::delivery

#include "delivery/admission/join_forecast.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vmesh::delivery {
namespace {

constexpr Duration kMeasurementDelay = 2500ms;  // Until a new viewer shows in the utilization.
constexpr Duration kStartDelay = 1s;            // From a join to the request for its first segment.
constexpr Duration kStartRatioTimeConstant = 5s;
// Added to the counts of starts and joins, so that a few abandoned joins change little.
constexpr double kPriorJoinCount = 3;

}  // namespace

void JoinForecast::advance_time(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(time_, now);
  const auto compute_decay = [&](Duration time_constant) {
    return std::exp(-to_seconds(elapsed) / to_seconds(time_constant));
  };
  const double due_count = new_join_count_ * (1 - compute_decay(kStartDelay));
  const double decay = compute_decay(kStartRatioTimeConstant);
  new_join_count_ -= due_count;
  due_join_count_ = (due_join_count_ + due_count) * decay;
  start_count_ *= decay;
  egress_bps_ *= compute_decay(kMeasurementDelay);
}

void JoinForecast::add_join(double bitrate_bps) {
  const double start_ratio = (start_count_ + kPriorJoinCount) / (due_join_count_ + kPriorJoinCount);
  egress_bps_ += std::min(start_ratio, 1.0) * bitrate_bps;
  ++new_join_count_;
}

void JoinForecast::record_starts(std::uint64_t start_total) {
  start_count_ += static_cast<double>(start_total - std::exchange(start_total_, start_total));
}

}  // namespace vmesh::delivery

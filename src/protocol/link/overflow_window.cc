#include "link/overflow_window.h"

#include <algorithm>

namespace vmesh::link {
namespace {

constexpr Duration kMinInterval = 100ms;
constexpr double kOverflowLossRatio = 1.0 / 3;
constexpr double kMinSize = 24 << 10;
constexpr double kMaxSize = 4 << 20;
constexpr Duration kTargetQueueDelay = 50ms;
// Per interval. The second applies to a window that limits the rate on a path without a queue.
constexpr double kRecoveryFactor = 1.05;
constexpr double kProbeFactor = 1.5;

}  // namespace

void OverflowWindow::update_size(const Path& path, MonotonicTime now) {
  const Duration interval = now - interval_start_time_;
  if (interval < std::max(kMinInterval, path.base_round_trip)) return;
  const double needed_size =
      delivered_size_ / to_seconds(interval) * to_seconds(path.base_round_trip + kTargetQueueDelay);
  const bool is_overflowing =
      lost_size_ > std::max(kMinSize, kOverflowLossRatio * (lost_size_ + delivered_size_));
  if (is_overflowing && (was_overflowing_ || size_)) {
    size_ = std::max(std::min(needed_size, size_.value_or(kMaxSize) / 2),
                     kMinSize + path.reserved_rate * to_seconds(path.base_round_trip));
  } else if (size_) {
    *size_ *= !path.has_queue && needed_size >= *size_ / 2 ? kProbeFactor : kRecoveryFactor;
    if (*size_ >= kMaxSize) size_.reset();
  }
  discard_interval(now);
  was_overflowing_ = is_overflowing;
}

void OverflowWindow::discard_interval(MonotonicTime now) {
  interval_start_time_ = now;
  delivered_size_ = lost_size_ = 0;
  was_overflowing_ = false;
}

}  // namespace vmesh::link

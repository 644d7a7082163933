#include "runtime/queue_meter.h"

#include <algorithm>
#include <utility>

namespace vmesh {
namespace {

constexpr Duration kMinInterval = 240ms;  // Just below the interval of the resource samples.

}  // namespace

void QueueMeter::add_sample(MonotonicTime now, WaitTotals totals) {
  if (now - time_ < kMinInterval) return;
  time_ = now;
  const WaitTotals previous = std::exchange(totals_, totals);
  const auto count = static_cast<Duration::rep>(totals.count - previous.count);
  mean_waits_.at(interval_count_++ % mean_waits_.size()) =
      count > 0 ? (totals.time - previous.time) / count : Duration::zero();
  auto waits = mean_waits_;
  std::ranges::nth_element(waits, waits.begin() + 1);
  delay_ = waits[1];
}

}  // namespace vmesh

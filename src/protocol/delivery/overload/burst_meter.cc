#include "delivery/overload/burst_meter.h"

#include <algorithm>
#include <utility>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {

void BurstMeter::add_sample(MonotonicTime now, WaitTotals totals) {
  if (now - period_time_ >= kTargetDuration) {
    peaks_ = {Duration::zero(), peaks_[0], peaks_[1]};
    period_time_ = now;
  }
  const WaitTotals previous = std::exchange(totals_, totals);
  const auto count = static_cast<Duration::rep>(totals.count - previous.count);
  if (count > 0) peaks_[0] = std::max(peaks_[0], (totals.time - previous.time) / count);
}

Duration BurstMeter::get_delay() const {
  return std::min(peaks_[1], std::max(peaks_[0], peaks_[2]));
}

}  // namespace vmesh::delivery

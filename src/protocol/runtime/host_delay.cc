#include "runtime/host_delay.h"

#include <algorithm>

namespace vmesh {
namespace {

constexpr Duration kSampleInterval = 500ms;  // The half-life of link::ProcessingDelay.

}  // namespace

void HostDelay::add_sample(Duration processing_delay, MonotonicTime now) {
  if (!throttle_.try_acquire(now, kSampleInterval)) return;
  samples_.at(sample_count_++ % samples_.size()) = processing_delay;
}

Duration HostDelay::get_delay() const {
  auto samples = samples_;
  auto* const median = samples.begin() + samples.size() / 2;
  std::ranges::nth_element(samples, median);
  return *median;
}

}  // namespace vmesh

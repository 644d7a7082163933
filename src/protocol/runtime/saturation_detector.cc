#include "runtime/saturation_detector.h"

#include <algorithm>
#include <utility>

namespace vmesh {
namespace {

// The half-life of link::ProcessingDelay. Without a new wait, a sample is at most half the last.
constexpr Duration kSampleInterval = 500ms;
constexpr double kDecayRatio = 0.6;
constexpr Duration kMaxDelay = 200ms;  // Twice the default period of a CPU quota.
constexpr int kSaturationExcessCount = 6;
constexpr int kLowSampleWeight = 3;

}  // namespace

void SaturationDetector::add_sample(Duration processing_delay, MonotonicTime now) {
  // Only a new wait raises the delay, which may decay below kMaxDelay before the next sample.
  if (processing_delay > std::exchange(latest_delay_, processing_delay)) {
    max_wait_ = std::max(max_wait_, processing_delay);
  }
  if (!sample_throttle_.try_acquire(now, kSampleInterval)) return;
  processing_delay = std::max(processing_delay, std::exchange(max_wait_, {}));
  const Duration previous_delay = std::exchange(previous_delay_, processing_delay);
  if (processing_delay <= kMaxDelay) {
    excess_count_ = std::max(excess_count_ - kLowSampleWeight, 0);
  } else if (processing_delay > kDecayRatio * previous_delay) {
    excess_count_ = std::min(excess_count_ + 1, kSaturationExcessCount);
  }
  is_saturated_ = is_saturated_ ? excess_count_ > 0 : excess_count_ == kSaturationExcessCount;
}

}  // namespace vmesh

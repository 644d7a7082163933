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
  if (!sample_throttle_.try_acquire(now, kSampleInterval)) return;
  const Duration previous_delay = std::exchange(previous_delay_, processing_delay);
  if (processing_delay <= kMaxDelay) {
    excess_count_ = std::max(excess_count_ - kLowSampleWeight, 0);
  } else if (processing_delay > kDecayRatio * previous_delay) {
    excess_count_ = std::min(excess_count_ + 1, kSaturationExcessCount);
  }
  is_saturated_ = is_saturated_ ? excess_count_ > 0 : excess_count_ == kSaturationExcessCount;
}

}  // namespace vmesh

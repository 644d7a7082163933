#include "delivery/overload/peak_hold.h"

#include <algorithm>
#include <cmath>

namespace vmesh::delivery {
namespace {

// Per second. The first peaks include the surge's own joins, and so say little about its viewers.
constexpr double kInitialFall = 0.06;
constexpr double kFinalFall = 0.005;
constexpr Duration kTimeConstant = 15s;
// A peak ends once the measurement has stayed far below it for a few seconds.
constexpr double kRecentFall = 0.15;
constexpr double kMaxExcess = 0.3;
constexpr double kViewerCountNoise = 1.15;

}  // namespace

void PeakHold::add_sample(double pressure, double viewer_count, Duration interval,
                          Duration refusal_duration) {
  peak_ -= to_seconds(interval) *
           std::lerp(kFinalFall, kInitialFall,
                     std::exp(-to_seconds(refusal_duration) / to_seconds(kTimeConstant)));
  pressure_ =
      peak_ * std::min(kViewerCountNoise * (viewer_count + 1) / (peak_viewer_count_ + 1), 1.0);
  recent_pressure_ = std::max(pressure, recent_pressure_ - kRecentFall * to_seconds(interval));
  pressure_ = std::min(pressure_, recent_pressure_ + kMaxExcess);
  if (refusal_duration > 0s && pressure < pressure_) return;
  pressure_ = peak_ = pressure;
  peak_viewer_count_ = viewer_count;
}

}  // namespace vmesh::delivery

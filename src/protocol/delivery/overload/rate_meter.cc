#include "delivery/overload/rate_meter.h"

#include <algorithm>
#include <vector>

#include "delivery/serving/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSampleJitter = 125ms;
constexpr Duration kSustainedDuration = 4 * kTargetDuration;
constexpr std::size_t kAverageCount = 5;

}  // namespace

void RateMeter::add_sample(MonotonicTime now, double total) {
  if (!samples_.empty() && total < samples_.back().total) samples_.clear();
  samples_.push_back({now, total});
  while (samples_.size() > 2 && now - samples_[1].time >= kSustainedDuration) samples_.pop_front();
  averages_.push_back(compute_average(kTargetDuration));
  if (averages_.size() > kAverageCount) averages_.pop_front();

  std::vector<double> sorted(averages_.begin(), averages_.end());
  std::sort(sorted.begin(), sorted.end());
  rate_ = sorted[sorted.size() / 2];
  sustained_rate_ = std::min(rate_, compute_average(kSustainedDuration));
}

double RateMeter::compute_average(Duration duration) const {
  const Sample& last = samples_.back();
  std::size_t index = samples_.size() - 1;
  while (index > 0 && last.time - samples_[index].time < duration - kSampleJitter) --index;
  return (last.total - samples_[index].total) /
         to_seconds(std::max(last.time - samples_[index].time, duration));
}

}  // namespace vmesh::delivery

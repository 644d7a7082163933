#include "delivery/egress_meter.h"

#include <algorithm>
#include <vector>

#include "delivery/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSampleJitter = 125ms;
constexpr Duration kSustainedDuration = 4 * kTargetDuration;
constexpr std::size_t kAverageCount = 5;
constexpr double kBitsPerByte = 8;

}  // namespace

void EgressMeter::add_sample(MonotonicTime now, std::uint64_t bytes_total) {
  if (!samples_.empty() && bytes_total < samples_.back().bytes_total) samples_.clear();
  samples_.push_back({now, bytes_total});
  while (samples_.size() > 2 && now - samples_[1].time >= kSustainedDuration) samples_.pop_front();
  averages_bps_.push_back(compute_average_bps(kTargetDuration));
  if (averages_bps_.size() > kAverageCount) averages_bps_.pop_front();

  std::vector<double> sorted(averages_bps_.begin(), averages_bps_.end());
  std::sort(sorted.begin(), sorted.end());
  rate_bps_ = sorted[sorted.size() / 2];
  sustained_rate_bps_ = std::min(rate_bps_, compute_average_bps(kSustainedDuration));
}

double EgressMeter::compute_average_bps(Duration duration) const {
  const Sample& last = samples_.back();
  std::size_t index = samples_.size() - 1;
  while (index > 0 && last.time - samples_[index].time < duration - kSampleJitter) --index;
  const auto byte_count = static_cast<double>(last.bytes_total - samples_[index].bytes_total);
  return byte_count * kBitsPerByte /
         to_seconds(std::max(last.time - samples_[index].time, duration));
}

}  // namespace vmesh::delivery

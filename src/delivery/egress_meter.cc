#include "delivery/egress_meter.h"

#include <algorithm>
#include <vector>

#include "delivery/playlist.h"

namespace vmesh::delivery {
namespace {

constexpr Duration kSampleJitter = 125ms;
constexpr std::size_t kAverageCount = 5;
constexpr double kBitsPerByte = 8;

}  // namespace

void EgressMeter::add_sample(MonotonicTime now, std::uint64_t bytes_total) {
  if (!samples_.empty() && bytes_total < samples_.back().bytes_total) samples_.clear();
  samples_.push_back({now, bytes_total});
  while (samples_.size() > 2 && now - samples_[1].time >= kTargetDuration - kSampleJitter) {
    samples_.pop_front();
  }
  const Duration interval = std::max<Duration>(now - samples_.front().time, kTargetDuration);
  const auto byte_count = static_cast<double>(bytes_total - samples_.front().bytes_total);
  averages_bps_.push_back(byte_count * kBitsPerByte / to_seconds(interval));
  if (averages_bps_.size() > kAverageCount) averages_bps_.pop_front();

  std::vector<double> sorted(averages_bps_.begin(), averages_bps_.end());
  std::sort(sorted.begin(), sorted.end());
  rate_bps_ = sorted[sorted.size() / 2];
}

}  // namespace vmesh::delivery

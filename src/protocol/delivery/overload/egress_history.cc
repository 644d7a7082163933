#include "delivery/overload/egress_history.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace vmesh::delivery {
namespace {

constexpr Duration kHistoryDuration = 6s;  // Three segments.
constexpr Duration kSegmentDuration = 2s;
constexpr double kMinRiseFactor = 1.3;

double compute_peer_bps(const EgressHistory::Sample& first, const EgressHistory::Sample& last) {
  return (last.written_bits_total - last.viewer_bits_total - first.written_bits_total +
          first.viewer_bits_total) /
         to_seconds(last.time - first.time);
}

}  // namespace

void EgressHistory::add_sample(const Sample& sample) {
  samples_.push_back(sample);
  while (samples_.size() > 1 && sample.time - samples_[1].time >= kHistoryDuration)
    samples_.pop_front();
}

double EgressHistory::compute_mean_bps() const {
  if (samples_.empty() || samples_.front().time == samples_.back().time) return 0;
  return (samples_.back().written_bits_total - samples_.front().written_bits_total) /
         to_seconds(samples_.back().time - samples_.front().time);
}

double EgressHistory::compute_peak_bps(MonotonicTime start_time) const {
  return samples_.empty() || samples_.front().time == samples_.back().time
             ? 0
             : find_peak_bps(start_time, compute_peer_bps(samples_.front(), samples_.back()));
}

double EgressHistory::compute_viewer_peak_bps() const { return find_peak_bps(kDistantPast, 0); }

double EgressHistory::find_peak_bps(MonotonicTime start_time, double max_peer_bps) const {
  double peak_bps = 0;
  for (std::size_t index = 2; index < samples_.size(); ++index) {
    const Sample& first = samples_[index - 2];
    const Sample& last = samples_[index];
    if (last.time <= std::max(start_time, first.time)) continue;
    peak_bps = std::max(peak_bps, (last.delivered_bits_total - first.delivered_bits_total) /
                                          to_seconds(last.time - first.time) -
                                      std::max(compute_peer_bps(first, last) - max_peer_bps, 0.0));
  }
  return peak_bps;
}

bool EgressHistory::is_demand_rising() const {
  // Interpolates, since an idle node has few samples.
  const auto get_total = [&](MonotonicTime time) {
    const auto next = std::ranges::lower_bound(samples_, time, {}, &Sample::time);
    if (next == samples_.end()) return samples_.back().viewer_bits_total;
    if (next == samples_.begin()) return next->viewer_bits_total;
    const Sample& previous = *std::prev(next);
    return std::lerp(previous.viewer_bits_total, next->viewer_bits_total,
                     to_seconds(time - previous.time) / to_seconds(next->time - previous.time));
  };
  const auto count_bits = [&](MonotonicTime start_time) {
    return get_total(start_time + kSegmentDuration) - get_total(start_time);
  };
  const MonotonicTime last_time = samples_.back().time - kSegmentDuration;
  return count_bits(last_time) > kMinRiseFactor * count_bits(last_time - 2 * kSegmentDuration);
}

}  // namespace vmesh::delivery

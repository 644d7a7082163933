#include "link/congestion_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "runtime/congestion.h"

namespace vmesh::link {
namespace {

constexpr Duration kUpdateInterval = 20ms;
constexpr Duration kSampleLifetime = 1s;
constexpr Duration kMeanDuration = 3s;
constexpr Duration kMaxSampleDuration = 100ms;
constexpr std::size_t kMinLinkCount = 2;
// Processes that share a new queue notice it within this time of each other.
constexpr Duration kOnsetSpread = 450ms;
constexpr Duration kMaxReportWait = 2500ms;
constexpr Duration kMinRoundTripPeriod = 10min;

}  // namespace

void CongestionMeter::record_queue_delay(LinkId link_id, Duration delay, MonotonicTime now,
                                         Duration base_round_trip) {
  Sample& sample = samples_[link_id];
  sample.peak.add_sample(std::min(delay, kMaxDelay), now);
  sample.time = now;
  sample.base_round_trip = base_round_trip;
  if (now - update_time_ < kUpdateInterval) return;
  const Duration elapsed = now - std::exchange(update_time_, now);
  std::erase_if(samples_,
                [&](const auto& entry) { return now - entry.second.time > kSampleLifetime; });
  if (samples_.size() < kMinLinkCount) return;
  delays_.clear();
  // A link that has few packets, or loses many, has no shorter queue.
  for (const auto& [id, link] : samples_) delays_.push_back(link.peak.get_delay(link.time));
  const auto tercile = delays_.begin() + (std::ssize(delays_) - 1) / 3;
  std::ranges::nth_element(delays_, tercile);
  if (*tercile > kHarmlessCongestionDelay && get_delay(now) <= kHarmlessCongestionDelay) {
    onset_time_ = now;
  }
  peak_.add_sample(*tercile, now);
  // The sample that ends a silence does not stand for all of it.
  const double weight =
      to_seconds(std::min(elapsed, kMaxSampleDuration)) / to_seconds(kMeanDuration);
  const double decay = std::exp(-to_seconds(elapsed) / to_seconds(kMeanDuration));
  mean_delay_ = from_seconds(decay * to_seconds(mean_delay_) + weight * to_seconds(*tercile));
  lasting_peak_.add_sample(std::min(*tercile, 2 * mean_delay_), now);
}

Duration CongestionMeter::get_max_base_round_trip(MonotonicTime now) const {
  if (get_delay(now) <= kHarmlessCongestionDelay) return Duration::max();
  Duration limit{};
  for (const auto& [id, link] : samples_) limit = std::max(limit, link.base_round_trip);
  return limit == Duration::zero() ? Duration::max() : limit;
}

bool CongestionMeter::is_report_outdated(MonotonicTime report_time, MonotonicTime now) const {
  return report_time < onset_time_ + kOnsetSpread && now < onset_time_ + kMaxReportWait;
}

Duration PathQueueMeter::measure_round_trip(Duration round_trip, MonotonicTime now) {
  if (!has_round_trip()) period_start_time_ = now;
  if (now - period_start_time_ >= kMinRoundTripPeriod) {
    period_start_time_ = now;
    previous_min_round_trip_ = std::exchange(min_round_trip_, Duration::max());
  }
  min_round_trip_ = std::min(min_round_trip_, round_trip);
  const Duration delay = round_trip - get_base_round_trip();
  // One direction has no more delay than both. Any excess is the drift between the clocks.
  if (base_offset_ && static_cast<Timestamp>(offset_ - *base_offset_) > delay / 1ms) {
    base_offset_ = offset_ - delay / 1ms;
  }
  return delay;
}

Duration PathQueueMeter::get_base_round_trip() const {
  return has_round_trip() ? std::min(min_round_trip_, previous_min_round_trip_) : Duration::zero();
}

Duration PathQueueMeter::measure_arrival(Timestamp send_time, MonotonicTime arrival_time) {
  offset_ = to_timestamp(arrival_time) - send_time;
  const auto delay_ms = static_cast<std::int16_t>(offset_ - base_offset_.value_or(offset_));
  if (delay_ms > 0) return std::chrono::milliseconds(delay_ms);
  base_offset_ = offset_;
  return {};
}

}  // namespace vmesh::link

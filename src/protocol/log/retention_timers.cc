#include "log/retention_timers.h"

#include <algorithm>

namespace vmesh::log {
namespace {

// Exceeds every retention, and keeps times from overflowing.
constexpr std::uint64_t kMaxElapsedMs = std::chrono::years(10) / 1ms;

}  // namespace

void RetentionTimers::start_timer(Sequence floor, MonotonicTime start_time) {
  const auto covering = std::ranges::lower_bound(timers_, floor, {}, &Timer::floor);
  if (covering != timers_.end() && covering->start_time <= start_time) return;
  const auto first = std::ranges::lower_bound(timers_, start_time, {}, &Timer::start_time);
  const auto last = std::ranges::upper_bound(timers_, floor, {}, &Timer::floor);
  timers_.insert(timers_.erase(first, last), {floor, start_time});
}

void RetentionTimers::merge_samples(const Samples& samples, MonotonicTime now) {
  for (const pb::RetentionTimer& sample : samples) {
    const std::chrono::milliseconds elapsed(std::min(sample.elapsed_ms(), kMaxElapsedMs));
    start_timer(sample.floor(), now - elapsed);
  }
}

Sequence RetentionTimers::get_expired_floor(MonotonicTime start_time) const {
  const auto end = std::ranges::upper_bound(timers_, start_time, {}, &Timer::start_time);
  return end == timers_.begin() ? Sequence{} : std::prev(end)->floor;
}

Sequence RetentionTimers::take_expired(MonotonicTime start_time) {
  const Sequence floor = get_expired_floor(start_time);
  while (!timers_.empty() && timers_.front().floor <= floor) timers_.pop_front();
  return floor;
}

RetentionTimers::Samples RetentionTimers::create_samples(std::size_t max_count, std::size_t phase,
                                                         MonotonicTime now) const {
  Samples samples;
  if (timers_.empty()) return samples;
  // Spaced by floor, not by index, because the timers from before a restart are sparse already.
  const std::uint64_t first_floor = timers_.front().floor;
  const std::uint64_t last_floor = timers_.back().floor;
  const std::uint64_t stride = (last_floor - first_floor) / max_count + 1;
  for (std::uint64_t distance = phase % stride; distance <= last_floor - first_floor;
       distance += stride) {
    const Sequence floor = last_floor - distance;
    const Timer& timer = *std::prev(std::ranges::upper_bound(timers_, floor, {}, &Timer::floor));
    if (!samples.empty() && samples.rbegin()->floor() == timer.floor) continue;
    pb::RetentionTimer& sample = *samples.Add();
    sample.set_floor(timer.floor);
    sample.set_elapsed_ms((now - timer.start_time) / 1ms);
  }
  return samples;
}

}  // namespace vmesh::log

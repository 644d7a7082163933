#include "sim/shared_resources.h"

#include <algorithm>

namespace vmesh::sim {

void PacketQueue::set_limit(double packets_per_second, Duration max_delay) {
  packet_cost_ = from_seconds(1 / packets_per_second);
  max_delay_ = max_delay;
}

std::optional<Duration> PacketQueue::try_add_packets(std::size_t count, MonotonicTime now) {
  packet_count_ += count;
  if (get_delay(now) > max_delay_) return std::nullopt;
  drain_time_ = std::max(drain_time_, now) + static_cast<std::int64_t>(count) * packet_cost_;
  return get_delay(now);
}

Duration PacketQueue::get_delay(MonotonicTime now) const {
  return std::max(drain_time_, now) - now;
}

void CpuPool::set_limit(double operations_per_second) {
  advance_progress();
  operations_per_second_ = operations_per_second;
  schedule_finish();
}

void CpuPool::run_operations(std::size_t count, Task on_finish) {
  advance_progress();
  jobs_.emplace(progress_ + static_cast<double>(count), std::move(on_finish));
  schedule_finish();
}

void CpuPool::advance_progress() {
  const MonotonicTime now = environment_.get_time();
  const double seconds = to_seconds(now - std::exchange(progress_time_, now));
  if (jobs_.empty()) return;
  progress_ += seconds * operations_per_second_ / static_cast<double>(jobs_.size());
}

void CpuPool::schedule_finish() {
  if (jobs_.empty()) return;
  const double count = (jobs_.begin()->first - progress_) * static_cast<double>(jobs_.size());
  environment_.schedule(from_seconds(count / operations_per_second_),
                        [this, number = ++schedule_number_] {
                          if (number != schedule_number_) return;
                          advance_progress();
                          const auto job = jobs_.extract(jobs_.begin());
                          schedule_finish();
                          job.mapped()();
                        });
}

}  // namespace vmesh::sim

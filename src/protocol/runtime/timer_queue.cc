#include "runtime/timer_queue.h"

#include <algorithm>

namespace vmesh {

void TimerQueue::run_due_timers(MonotonicTime now) {
  const std::uint64_t schedule_number_limit = next_schedule_number_;
  for (auto entry = timers_.begin(); entry != timers_.end() && entry->first.first <= now;) {
    const auto [key, timer] = *entry;
    if (key.second < schedule_number_limit) {
      timer->cancel();
      const std::function<void()> callback = timer->callback_;  // It may destroy the timer.
      callback();
    }
    entry = timers_.upper_bound(key);
  }
}

void Timer::schedule(MonotonicTime time, Duration slack) {
  cancel();
  entry_ = {queue_.timers_.emplace(std::pair(time, queue_.next_schedule_number_++), this).first,
            queue_.deadlines_.insert(time + slack)};
}

void Timer::schedule_by(MonotonicTime time, Duration slack) {
  if (!entry_) return schedule(time, slack);
  const MonotonicTime current_time = entry_->timer->first.first;
  const MonotonicTime current_deadline = *entry_->deadline;
  if (current_time <= time && current_deadline <= time + slack) return;
  const MonotonicTime earlier_time = std::min(time, current_time);
  schedule(earlier_time, std::min(time + slack, current_deadline) - earlier_time);
}

void Timer::cancel() {
  if (!entry_) return;
  queue_.timers_.erase(entry_->timer);
  queue_.deadlines_.erase(entry_->deadline);
  entry_.reset();
}

}  // namespace vmesh

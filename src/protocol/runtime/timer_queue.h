#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "core/time.h"

namespace vmesh {

class Timer;

// The deadlines of one core's state machines. The host wakes the core only at get_wakeup_time, so
// its cost follows the timers that expire, not the objects that exist. Not thread-safe.
class TimerQueue {
 public:
  TimerQueue() = default;
  TimerQueue(const TimerQueue&) = delete;
  TimerQueue& operator=(const TimerQueue&) = delete;

  // Runs the timers whose time is at most `now`, by time and then by the order of their scheduling.
  // A timer that a callback schedules waits for the next call.
  void run_due_timers(MonotonicTime now);

  // The lowest time plus slack of any timer, or MonotonicTime::max() if none is scheduled.
  [[nodiscard]] MonotonicTime get_wakeup_time() const {
    return deadlines_.empty() ? MonotonicTime::max() : *deadlines_.begin();
  }

 private:
  friend class Timer;
  using Timers = std::map<std::pair<MonotonicTime, std::uint64_t>, Timer*>;
  using Deadlines = std::multiset<MonotonicTime>;

  Timers timers_;
  Deadlines deadlines_;
  std::uint64_t next_schedule_number_ = 0;
};

// Runs a callback once for each expiry. Destruction cancels it. The callback may schedule, cancel
// or destroy any timer, including its own. `queue` outlives the timer.
class Timer {
 public:
  Timer(TimerQueue& queue, std::function<void()> callback)
      : queue_(queue), callback_(std::move(callback)) {}
  ~Timer() { cancel(); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Replaces the schedule. The callback runs at the core's first tick from `time` on, and causes a
  // tick of its own only `slack` later. Timers with slack therefore share wakeups.
  void schedule(MonotonicTime time, Duration slack = {});
  // The same, but keeps the current time and the current deadline where they are earlier.
  void schedule_by(MonotonicTime time, Duration slack = {});
  void cancel();
  [[nodiscard]] bool is_scheduled() const { return entry_.has_value(); }

 private:
  friend class TimerQueue;
  struct Entry {
    TimerQueue::Timers::iterator timer;
    TimerQueue::Deadlines::iterator deadline;
  };

  TimerQueue& queue_;
  std::function<void()> callback_;
  std::optional<Entry> entry_;
};

}  // namespace vmesh

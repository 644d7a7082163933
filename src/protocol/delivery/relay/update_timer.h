#pragma once

#include <algorithm>
#include <functional>
#include <utility>

#include "runtime/context.h"

namespace vmesh::delivery {

// Schedules an update function whose decisions depend on the time. The function makes each such
// decision with is_due, and so runs again exactly when one of them changes.
class UpdateTimer {
 public:
  // `request_update` makes the function run, after the current input at the latest.
  UpdateTimer(Context& context, std::function<void()> request_update)
      : context_(context),
        request_update_(std::move(request_update)),
        timer_(context.get_timers(), request_update_) {}

  void request_update() const { request_update_(); }

  // Returns true from `time` on. Before, it asks for an update between `time` and `slack` later.
  [[nodiscard]] bool is_due(MonotonicTime time, Duration slack = {}) {
    if (context_.get_time() >= time) return true;
    if (time + slack < deadline_) {
      time_ = time;
      deadline_ = time + slack;
    }
    return false;
  }

  // Ends an update. The is_due calls since the last one replace the schedule.
  void replace_schedule() {
    const MonotonicTime deadline = std::exchange(deadline_, MonotonicTime::max());
    if (deadline == MonotonicTime::max()) return timer_.cancel();
    timer_.schedule(time_, deadline - time_);
  }

 private:
  Context& context_;
  std::function<void()> request_update_;
  Timer timer_;
  MonotonicTime time_;
  MonotonicTime deadline_ = MonotonicTime::max();
};

}  // namespace vmesh::delivery

#include "host/event_loop.h"

#include <algorithm>

namespace vmesh::node {
namespace {

constexpr Duration kStallThreshold = 20ms;
constexpr Duration kReportedStallThreshold = 250ms;
// Bounds the handlers that precede a late tick, so that sustained input cannot starve ticks.
constexpr Duration kMaxDrainDuration = 20ms;

}  // namespace

void EventLoop::schedule_tick(MonotonicTime time) {
  if (tick_time_ == time) return;
  tick_time_ = time;
  deadline_ = std::max(time, MonotonicClock::now());
  tick_timer_.set_deadline(deadline_);
}

void EventLoop::run(const std::function<void()>& on_tick,
                    const std::function<void(Duration)>& on_stall) {
  while (io_context_.run_one() > 0) {
    if (!tick_due_) continue;
    const Duration delay = MonotonicClock::now() - deadline_;
    if (delay > kReportedStallThreshold) on_stall(delay);
    if (delay > kStallThreshold) run_ready_handlers();
    tick_due_ = false;
    tick_time_.reset();
    on_tick();
  }
}

void EventLoop::run_ready_handlers() {
  const MonotonicTime deadline = MonotonicClock::now() + kMaxDrainDuration;
  while (io_context_.poll_one() > 0 && MonotonicClock::now() < deadline) {
  }
}

}  // namespace vmesh::node

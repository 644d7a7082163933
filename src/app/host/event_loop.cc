#include "host/event_loop.h"

#include <algorithm>
#include <thread>

namespace vmesh::node {
namespace {

constexpr Duration kStallThreshold = 20ms;
constexpr Duration kReportedStallThreshold = 250ms;
// Bounds the handlers that precede a late tick, so that sustained input cannot starve ticks.
constexpr Duration kMaxDrainDuration = 20ms;
// Below it, the sleeps that find no input would cost more wakeups than the others save.
constexpr double kMinShortIdleRatio = 0.7;
constexpr double kIdleSampleWeight = 1.0 / 64;

}  // namespace

void EventLoop::schedule_tick(MonotonicTime time) {
  if (tick_time_ == time) return;
  tick_time_ = time;
  deadline_ = std::max(time, MonotonicClock::now());
  tick_timer_.set_deadline(deadline_);
}

void EventLoop::run(const std::function<void()>& on_tick,
                    const std::function<void(Duration)>& on_stall) {
  while (run_handler()) {
    if (!tick_due_) continue;
    const Duration delay = MonotonicClock::now() - deadline_;
    if (delay > kReportedStallThreshold) on_stall(delay);
    if (delay > kStallThreshold) run_ready_handlers();
    tick_due_ = false;
    tick_time_.reset();
    on_tick();
  }
}

bool EventLoop::run_handler() {
  if (batch_interval_ == Duration::zero()) return io_context_.run_one() > 0;
  if (io_context_.poll_one() > 0) return true;
  const MonotonicTime idle_time = MonotonicClock::now();
  bool is_short = false;
  if (short_idle_ratio_ >= kMinShortIdleRatio) {
    std::this_thread::sleep_for(batch_interval_);
    is_short = io_context_.poll_one() > 0;
  }
  if (!is_short) {
    if (io_context_.run_one() == 0) return false;
    is_short = MonotonicClock::now() - idle_time < batch_interval_;
  }
  short_idle_ratio_ += kIdleSampleWeight * ((is_short ? 1 : 0) - short_idle_ratio_);
  return true;
}

void EventLoop::run_ready_handlers() {
  const MonotonicTime deadline = MonotonicClock::now() + kMaxDrainDuration;
  while (io_context_.poll_one() > 0 && MonotonicClock::now() < deadline) {
  }
}

}  // namespace vmesh::node
